package server

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/core/client/path"
	"github.com/ledgerline/tso/internal/core/wire"
)

// limitBurst is how far ahead of its limit a tenant may run. Limits are stated for a second.
const limitBurst = time.Second

// allowance holds a tenant to one rate.
//
// One call may be larger than the tenant can ever save, so it is served whole, and the tenant then waits until it has paid.
// A backlog is never lent like that: the wait would make a larger backlog, and so a longer wait. Its sender asks for less.
//
// Some senders do not say which of the two they ask for, and a lost call has been paid for once. Those get a deferred loan,
// which stops nobody: it is repaid from what the tenant leaves unused, and there is no other until then. So a tenant is never
// further ahead of its limit than limitBurst, one call and one deferred loan.
type allowance struct {
	bucket   rate.Bucket
	deferred time.Duration // The part of the bucket's debt that drains last. Invariant, after update: it is no more than the debt.
	repaid   clock.Instant // When repay was last called.
}

// allowanceFrom returns an allowance that has saved since an instant.
func allowanceFrom(since clock.Instant) allowance { return allowance{bucket: rate.EmptyAt(since)} }

// update must come before take and left. What the tenant left unused before the instant since is forfeit.
func (a *allowance) update(now, since clock.Instant) {
	a.bucket.Spend(since, 0)
	a.deferred = min(a.deferred, a.bucket.Debt(now))
}

// left returns how much the tenant may take without a loan. It is not positive while the tenant must wait.
func (a *allowance) left(now clock.Instant) time.Duration {
	return limitBurst + a.deferred - a.bucket.Empty().Sub(now)
}

// take charges a cost, if that is allowed, and reports whether it has.
func (a *allowance) take(now clock.Instant, cost time.Duration, calls wire.Calls) bool {
	switch left := a.left(now); {
	case cost <= left, left > 0 && (calls == wire.OneCall || calls == wire.LostCall):
	case a.deferred == 0 && (calls == wire.LostCall || calls == wire.Unstated && left > 0):
		a.deferred = cost
	default:
		return false
	}
	a.bucket.Spend(a.bucket.Empty(), cost)
	a.deferred = min(a.deferred, a.bucket.Debt(now))
	return true
}

// repay is called while a request waits for the deferred loan to end. That gets up to half of the limit meanwhile, or callers that
// leave nothing unused would shut the request out for good.
func (a *allowance) repay(now clock.Instant) {
	a.deferred -= min(a.deferred, min(now.Sub(a.repaid), path.MaxBackoff)/2)
	a.repaid = now
}

// forgive ends every loan. It leaves the bucket full, so it gives no new burst.
func (a *allowance) forgive(now clock.Instant) {
	a.bucket.Forgive(now.Add(limitBurst))
	a.deferred = 0
}
