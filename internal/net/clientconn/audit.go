package clientconn

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
)

// A client acts at once on what one member says, since it may reach no other. But that member may be a thief with a revoked
// key, who can plant false routes, members, tickets and a false cluster. So the client audits each source of such words, by
// the lists of revoked keys that other members give (see referee). A second member clears a source. If two condemn it, one
// of them is honest: the client refuses the keys that both list, and starts over.

const (
	// auditAfter is how long an audit waits before it asks anybody. A client that is served by datagram clears its sources sooner.
	auditAfter = checkInterval
	// maxSources bounds the sources that await an audit.
	maxSources = 2 * maxReferees
)

// word records that a client has acted on something from a member, or under a ticket.
type word struct {
	from Source
	at   ids.Address // Where the member was asked.
	last clock.Instant
}

type audit struct {
	due    dial.Signal
	offset int          // Random, so that clients do not all ask the same member.
	open   atomic.Bool  // There are words.
	used   atomic.Int64 // When the client last sent something, while there were.
	urgent atomic.Int64 // When a call last waited for a second member.

	mu    sync.Mutex
	words []word
	store []ids.Address // As it was before the first of the words.
}

func (a *audit) need() {
	a.used.Store(int64(clock.Now()))
	a.due.Raise()
}

// hurry says that a call waits for a second member.
func (a *audit) hurry(now clock.Instant) {
	a.urgent.Store(int64(now))
	a.need()
}

// NoteWord says that the client is about to act on what has come from a member at some address.
func (c *Conn) NoteWord(from Source, at ids.Address) {
	if from == (Source{}) {
		return
	}
	a := &c.audit
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.words) == 0 {
		a.store = *c.store.Load()
	}
	a.words = slices.DeleteFunc(a.words, func(w word) bool {
		return w.from == from || w.from.Member != nil && from.Member != nil && w.from.Member.Key == from.Member.Key
	})
	if len(a.words) == maxSources { // Only tickets can be so many. The first may have done the harm, and the last is in use.
		a.words = slices.Delete(a.words, maxSources/2, maxSources/2+1)
	}
	a.words = append(a.words, word{from, at, clock.Now()})
	a.open.Store(true)
	a.need()
}

// accuses reports whether the member's list shows that a revoked key could be behind a source.
func (w *referee) accuses(from Source) bool {
	list := revokedList{keys: w.revoked}
	if t := from.Ticket; t != nil {
		return !list.passes(t) || list.lists(&t.Issuer)
	}
	return list.lists(cmp.Or(from.Member, from.Server))
}

// verdict is what some members say of one source.
type verdict struct {
	cleared  bool
	accusers []referee
}

// weigh returns the verdict of the members that have been asked since some time.
func (v *vouching) weigh(from Source, since clock.Instant) (result verdict) {
	v.mu.Lock()
	defer v.mu.Unlock()
	backers := 0
	if from.Member != nil {
		backers++ // The member itself.
	}
	for _, w := range v.referees {
		switch {
		case w.vouched == 0 || w.vouched < since || time.Now().After(w.who.Expires) || v.own.Revoked.Covers(w.who):
		case w.accuses(from):
			result.accusers = append(result.accusers, *w)
		case from.Server != nil && v.own.Holds(w.who.Key): // A member that forwards needs no second word beside its own.
			backers += 2
		case from.Member == nil || w.who.Name != from.Member.Name:
			backers++
		}
	}
	result.cleared = backers >= 2 && len(result.accusers) < 2
	return result
}

// judgeMember is like judge, for a member's reply on a stream. Such a reply can end a call only with an error.
func (c *Conn) judgeMember(from Source) (believed, final bool) {
	now := clock.Now()
	if c.credentials.Revoked.Covers(*from.Member) {
		return false, true
	}
	if c.vouching.weigh(from, now.Add(-ticket.CheckLife)).cleared {
		return true, true
	}
	c.audit.hurry(now)
	return false, false
}

// keepAuditing runs an audit whenever there are words, until the Conn is closed.
func (c *Conn) keepAuditing() {
	for {
		select {
		case <-c.audit.due:
			c.auditUntilSettled()
		case <-c.life.Done():
			return
		}
	}
}

// auditUntilSettled asks members until every word is cleared or condemned, or the client has fallen idle. Questions on streams
// may cost handshakes, so a client with a ticket first tries its vouchers.
func (c *Conn) auditUntilSettled() {
	a, began := &c.audit, clock.Now()
	var dialled, asked clock.Instant // When others were last asked, and when the speakers were.
	for turn, wasDisputed := -1, false; c.life.Err() == nil; {
		news, now := c.checks.next(), clock.Now()
		open, disputed := c.settle()
		if !open || !clock.Instant(a.used.Load()).Within(ticket.CheckLife, now) {
			return
		}
		if disputed && !wasDisputed {
			dialled, wasDisputed = 0, true
		}
		patience := auditAfter
		if c.tickets != nil && c.tickets.Latest() != nil && now.Sub(began) >= auditAfter {
			if c.silentMembers() == nil {
				c.isVouched(c.tickets.Latest(), now)
			}
			patience += auditAfter
		}
		spared := c.spareMembers(now)
		urgent := disputed || clock.Instant(a.urgent.Load()).Within(askAgainAfter, now)
		if (urgent || now.Sub(began) >= patience && !c.vouching.inLine.Load()) && !dialled.Within(streamCheckWait, now) {
			c.credentials.CheckRevokedFile()
			speakers, others := c.auditors(now, turn, disputed)
			if len(others) > 0 {
				dialled, turn = now, turn+1
			}
			if asked.TryReset(streamCheckWait, now) {
				others = append(others, speakers...)
			}
			for _, member := range without(others, spared) {
				c.checkOnStream(member, now)
			}
		}
		select {
		case <-news:
		case <-a.due:
		case <-time.After(longestCheckWait):
		case <-c.life.Done():
		}
	}
}

// settle drops the words that are cleared, and has the client start over if one is condemned. It reports whether any is left,
// and whether one of those has an accuser.
func (c *Conn) settle() (open, disputed bool) {
	a := &c.audit
	var accusers []referee
	a.mu.Lock()
	a.words = slices.DeleteFunc(a.words, func(w word) bool {
		verdict := c.vouching.weigh(w.from, w.last.Add(-checkInterval))
		if len(verdict.accusers) >= 2 {
			accusers = verdict.accusers[:2]
		}
		disputed = disputed || len(verdict.accusers) > 0
		return verdict.cleared
	})
	if accusers != nil {
		a.words = nil
	}
	open, store := len(a.words) > 0, a.store
	a.open.Store(open)
	a.mu.Unlock()
	if accusers != nil {
		c.startOver(&accusers[0], &accusers[1], store)
	}
	return open, disputed
}

// startOver refuses the keys that two members list, and drops all that those keys could have planted.
func (c *Conn) startOver(first, second *referee, store []ids.Address) {
	var revoked []ids.RevokedKey
	for _, key := range first.revoked {
		if slices.Contains(second.revoked, key) {
			revoked = append(revoked, ids.RevokedKey{Key: key, Until: time.Now().Add(ticket.MaxSecretLife).UnixMilli()})
		}
	}
	c.credentials.Revoked.Add(time.Now(), revoked)
	if c.tickets != nil {
		c.tickets.Discard(func(t *ticket.Held) bool {
			return first.accuses(Source{Ticket: t}) && second.accuses(Source{Ticket: t})
		})
	}
	c.handler.StartOver(distinct(store, []ids.Address{first.address(), second.address()}))
	c.checks.announce()
}

// auditors returns whom to ask on streams: the members that have spoken on one, and some others. At turn -1 the other is the
// last that answered. Then the addresses from before the words take turns, and so do those that members have named, of which
// a thief can invent many. In a dispute all are asked.
func (c *Conn) auditors(now clock.Instant, turn int, disputed bool) (speakers, others []ids.Address) {
	c.audit.mu.Lock()
	for _, w := range c.audit.words {
		if w.from.Member != nil {
			speakers = append(speakers, w.at)
		}
	}
	earlier := c.audit.store
	c.audit.mu.Unlock()

	var fresh []ids.Address
	var last referee
	named := slices.Clone(*c.store.Load())
	c.vouching.mu.Lock()
	for _, w := range c.vouching.referees {
		named = append(named, w.members...)
		switch {
		case w.vouched.Within(streamCheckWait, now):
			fresh = append(fresh, w.address(), ids.Address(w.who.Name))
		case w.streamed && w.vouched > last.vouched && !slices.Contains(speakers, w.address()):
			last = *w
		}
	}
	c.vouching.mu.Unlock()

	others = without(earlier, fresh, speakers)
	named = without(distinct(named), fresh, speakers, earlier)
	speakers = without(speakers, fresh)
	switch {
	case disputed:
		return speakers, slices.Concat(others, named)
	case turn < 0 && last.vouched != 0:
		return speakers, []ids.Address{last.address()}
	}
	return speakers, slices.Concat(c.audit.inTurn(others, turn), c.audit.inTurn(named, turn))
}

// inTurn returns the one of some addresses whose turn it is, if there are any.
func (a *audit) inTurn(addresses []ids.Address, turn int) []ids.Address {
	if len(addresses) == 0 {
		return nil
	}
	return addresses[(a.offset+turn+1)%len(addresses):][:1]
}

func distinct(lists ...[]ids.Address) []ids.Address {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func without(all []ids.Address, lists ...[]ids.Address) []ids.Address {
	unwanted := slices.Concat(lists...)
	return slices.DeleteFunc(slices.Clone(all), func(a ids.Address) bool { return slices.Contains(unwanted, a) })
}
