package clientconn

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

func TestAnOverloadedServersClientsDoNotRushToDialIt(t *testing.T) {
	const began = clock.Instant(time.Hour)
	untried, proven := path{missed: 20, since: began}, path{missed: 20, since: began, proven: true}
	if soon := began.Add(2 * fallbackAfter); !untried.silent(soon) || proven.silent(soon) {
		t.Error("a short silence should bring a stream only where no datagram ever got through")
	}
	if !proven.silent(began.Add(provenFallbackAfter)) {
		t.Error("a path that has become blocked is never given up")
	}
}
