package clientconn

import (
	"context"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

const (
	// showInterval is the least time between two attempts to replace the ticket and the streams of an earlier certificate.
	showInterval = 2 * time.Second
	// forbiddenPause is how long a call waits for those replacements before it asks again.
	forbiddenPause = 100 * time.Millisecond
)

// ShowNewCertificate is for a call that was forbidden. It reports whether the call should be made again, because the
// client's certificate has been renewed to cover the tenant. A ticket or a stream keeps the tenants of the certificate
// that it began with, so it has those replaced, and waits a moment.
func (c *Conn) ShowNewCertificate(ctx context.Context, tenant ids.TenantID) bool {
	if c.credentials == nil || !c.credentials.NowCovers(tenant) {
		return false
	}
	if last, now := c.shown.Load(), clock.Now(); !clock.Instant(last).Within(showInterval, now) && c.shown.CompareAndSwap(last, int64(now)) {
		if c.tickets != nil && c.tickets.Latest() != nil {
			c.tickets.Latest().RenewNow()
			c.tickets.FetchIfDue()
		}
		c.streams.Reconnect()
	}
	select {
	case <-time.After(forbiddenPause):
	case <-ctx.Done():
	}
	return true
}
