package tso

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/patience"
)

// The calls in this file are made of calls of Next, and of the high-water marks that those leave. Servers know nothing of them.
// A tenant's timestamps may be any distance from the wall clock, so that can only make a call ask again.
// docs/transactions.md shows their use.

const (
	// defaultReach is how far NextAbove's value may be ahead if its context has no deadline. Nobody means to wait for years.
	defaultReach = time.Minute
	// longestPause is the longest that NextAbove does not ask, and so misses an advance or a deletion.
	longestPause = time.Second
	// stillPause is its pause once the tenant's time proves to stand still, as it does while its group is ahead of real time.
	stillPause = 100 * time.Millisecond
	// longestOutage is the most that a tenant is taken to lag because its store could not save.
	longestOutage = 24 * time.Hour
	// slowClockPart is the part of an age that is given up, because the client's clock may run 4% slow.
	slowClockPart = 25
)

// ErrAhead means that the tenant's timestamps have not reached the value given to NextAbove, and would not in the call's time.
var ErrAhead = errors.New("tso: the value is ahead of the tenant")

// StaleTimestamp is a timestamp that the tenant was given earlier, perhaps for another caller. Read at it only if the read
// may miss recent commits. Never commit at it.
type StaleTimestamp uint64

// Time returns the timestamp's millisecond, as [Timestamp.Time] does.
func (ts StaleTimestamp) Time() time.Time { return Timestamp(ts).Time() }

// NextAbove is like Next, but its timestamp is also above value, which may be another tenant's or made from a time. So every
// later call gets timestamps above value too.
//
// It never advances the tenant, but waits until the tenant's time has passed value. If that lies beyond ctx's deadline, or over
// a minute away and there is no deadline, it fails after one round trip with ErrAhead. Each time that it asks counts as a call
// of Next, for observers and for the tenant's limit. It can also fail with ErrAhead later, since time stands still in a group
// that is ahead of real time. For a range of timestamps above value, call Reserve afterwards.
func (c *Client) NextAbove(ctx context.Context, tenant TenantID, value Timestamp) (Timestamp, error) {
	deadline, limited := ctx.Deadline()
	if !limited {
		deadline = time.Now().Add(defaultReach)
	}
	for least := time.Millisecond; ; least = min(2*least, stillPause) {
		asked, began := time.Now(), clock.Now()
		got, err := c.Next(ctx, tenant)
		//plant:above-takes-equal cond.term2 = got >= value
		if err != nil || got > value {
			return got, err
		}
		// The answer may have been long on its way, so all that is sure is that the tenant had not passed it before it was asked for.
		earliest := asked.Add(value.Time().Sub(got.Time())) // Sub saturates.
		if !earliest.Before(deadline) && !mayCatchUp(got, value, deadline) && !c.lagsBy(tenant, earliest.Sub(deadline), began) {
			return 0, errAhead(tenant, got, value)
		}
		if spare, impatient := patience.IsImpatient(ctx); impatient && spare <= 0 { // The agent keeps its last places for others.
			return 0, wire.Overloaded
		}
		select {
		case <-time.After(min(max(time.Until(earliest.Add(time.Millisecond)), least), longestPause)):
		case <-c.closing:
			return 0, ErrClosed
		case <-patience.CallerLeft(ctx):
			return 0, errStillBelow(tenant, got, value, context.Canceled)
		case <-ctx.Done():
			return 0, errStillBelow(tenant, got, value, ctx.Err())
		}
	}
}

// mayCatchUp reports whether a tenant can pass a value by a deadline merely by catching up with real time. Its time stands still
// while the store cannot save, and then jumps. A greater lag than any such outage means that the client's own clock is wrong.
func mayCatchUp(got, value Timestamp, deadline time.Time) bool {
	return value.Time().Before(deadline) && time.Since(got.Time()) < longestOutage
}

// lagsBy reports whether a server has said, since some instant, that a tenant lags by over some time. The wall clock says nothing
// of a tenant that has been advanced. A server of release 0.4.0 gives no such word.
func (c *Client) lagsBy(tenant TenantID, least time.Duration, since clock.Instant) bool {
	return slices.ContainsFunc(c.all, func(each *cell) bool {
		each.mu.Lock()
		defer each.mu.Unlock()
		lag := each.core.LagSince(&client.Call{Tenant: ids.TenantID(tenant)}, since)
		return Timestamp(lag).Time().Sub(Timestamp(0).Time()) > least
	})
}

func errStillBelow(tenant TenantID, got, value Timestamp, ended error) error {
	return fmt.Errorf("tso: no timestamp above %d for tenant %d, which was last at %d: %w", value, tenant, got, ended)
}

func errAhead(tenant TenantID, got, value Timestamp) error {
	const layout = "2006-01-02 15:04:05.000"
	return fmt.Errorf("%w: tenant %d is at %d (%s UTC), and will not pass %d (%s UTC) in the call's time",
		ErrAhead, tenant, got, got.Time().UTC().Format(layout), value, value.Time().UTC().Format(layout))
}

// Recent returns a timestamp for a read that may be up to maxAge stale. It is at or above every timestamp that the tenant had
// received maxAge before the call began, and it is safe to read at, as [Client.Validate] defines that.
//
// If the client has returned such a timestamp from any call, Recent returns the highest, with no round trip. It then cannot tell
// that the tenant has since been deleted. Otherwise it calls Next. The age counts from before the request was sent, by a clock
// that is never set and that runs while the machine sleeps. That clock may stand still while a virtual machine is paused, so no
// timestamp counts from before a forward step of the wall clock, with which such a machine catches up.
func (c *Client) Recent(ctx context.Context, tenant TenantID, maxAge time.Duration) (StaleTimestamp, error) {
	if known, found := c.returnedWithin(ctx, tenant, maxAge); found {
		return StaleTimestamp(known), nil
	}
	got, err := c.Next(ctx, tenant)
	return StaleTimestamp(got), err
}

// Validate reports whether a timestamp that a user has given is safe to read at: no call that begins after Validate has returned
// can get one at or below it. Otherwise a later commit could change what the read has seen. It is false with any error.
//
// It does not wait, as NextAbove does, and makes no round trip if the client has lately returned a timestamp at or above value.
// It cannot know whether the database still has the versions of that time.
func (c *Client) Validate(ctx context.Context, tenant TenantID, value Timestamp) (safe bool, err error) {
	// An old mark may be of a tenant that has since been deleted.
	if known, found := c.returnedWithin(ctx, tenant, ticket.CheckLife); found && value <= known {
		return true, nil
	}
	got, err := c.Next(ctx, tenant)
	if err != nil {
		return false, err
	}
	//plant:validate-with-slack value = value.Time().Before(got.Time().Add(time.Second))
	safe = value <= got
	return safe, nil
}

// returnedWithin returns the highest timestamp that the client has returned for a tenant, if it was asked for less than age ago.
// It finds none for a call that must fail.
func (c *Client) returnedWithin(ctx context.Context, tenant TenantID, age time.Duration) (_ Timestamp, found bool) {
	select {
	case <-c.closing:
		return 0, false
	default:
	}
	mark := c.marks.Get(ids.TenantID(tenant))
	//plant:recent-of-any-age value = mark.Asked != 0
	young := mark.Asked.Within(age-age/slowClockPart, clock.Now())
	giver := c.all[mark.Cell]
	//plant:recent-from-thief value = true
	believed := mark.Revocations == giver.revocations()
	if !young || !believed || mark.Ahead || ctx.Err() != nil {
		return 0, false
	}
	// An idle client hears of no revocation, so it believes a mark only as long as it would the mark's sender.
	doubted := giver.conn.LacksCheck(clock.Now()) || giver.restoredSince(mark) || mark.Asked <= c.steps.noticeLatest()
	return Timestamp(mark.Value), !doubted
}
