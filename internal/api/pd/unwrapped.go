package pd

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// WrappedKey is the metadata by which a caller says that it is not TiKV's bare client, which can return a wrong timestamp
// whatever it is sent. Package clients/safepd sets it.
const WrappedKey = "tso-safepd"

const (
	// unwrappedMemory is how long a caller is listed. A PD client that is alive polls its member several times in that.
	unwrappedMemory = 4 * pollInterval
	// maxUnwrapped bounds the list. The rest are named once those have been mended.
	maxUnwrapped = 100
)

var errUnwrapped = status.Error(codes.FailedPrecondition, "TiKV's bare client can return a wrong timestamp, and so is refused: "+
	"give its constructor safepd.Announce(), and use it through safepd.Wrap, from github.com/ledgerline/tso/clients/safepd; "+
	"or else an operator must give --admit-unwrapped-pd to the members and servers, or to the agent")

// Unwrapped deals with the callers that lack WrappedKey. A nil one serves them.
type Unwrapped struct {
	// Admitted is the operator's word that they may be served for good.
	Admitted bool
	// Refused reports whether the cluster is at a version that refuses them, or why it cannot tell.
	Refused func(context.Context) (bool, error)
	// Caller names the other end of a call.
	Caller func(context.Context) string

	mu   sync.Mutex
	seen map[string]time.Time
}

// check returns an error if a call is not to be given timestamps. If it would be refused after an upgrade, its caller is noted.
func (u *Unwrapped) check(ctx context.Context) error {
	if u == nil || u.Admitted || len(metadata.ValueFromIncomingContext(ctx, WrappedKey)) > 0 {
		return nil
	}
	refused, err := u.Refused(ctx)
	switch {
	case err != nil:
		return notPrimary(err.Error())
	case refused:
		return errUnwrapped
	}
	u.Note(u.Caller(ctx), time.Now())
	return nil
}

// Note lists a caller that an upgrade would stop.
func (u *Unwrapped) Note(caller string, now time.Time) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.seen == nil {
		u.seen = map[string]time.Time{}
	}
	if _, listed := u.seen[caller]; !listed {
		u.forget(now)
		if len(u.seen) == maxUnwrapped {
			return
		}
	}
	u.seen[caller] = now
}

// Callers returns those that have lately been noted, in order.
func (u *Unwrapped) Callers(now time.Time) []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.forget(now)
	return slices.Sorted(maps.Keys(u.seen))
}

func (u *Unwrapped) forget(now time.Time) {
	maps.DeleteFunc(u.seen, func(_ string, at time.Time) bool { return now.Sub(at) > unwrappedMemory })
}
