package ticket

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

func TestDoubtCostsAPingForEachMemberAndDialsOnlyWhereThatCanHelp(t *testing.T) {
	members := []ids.Address{"a:1", "b:1", "c:1", "d:1"}
	for name, try := range map[string]struct{ lostSecrets, noLeader, silent, answeredLately, dials bool }{
		"members serve the ticket":        {},
		"they have no leader":             {noLeader: true},
		"they have lost the secret":       {lostSecrets: true, dials: true},
		"they have yet to restore it":     {lostSecrets: true, noLeader: true},
		"UDP is blocked":                  {silent: true, dials: true},
		"they answer only a few requests": {silent: true, answeredLately: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			x, allowed := newExchanging(t), len(members)
			old := assert.Must(x.exchange(x.newOffer()))
			old.got = old.got.Add(-time.Minute)
			if try.lostSecrets {
				x.desk.keyring.secrets = nil
			}
			if try.noLeader {
				x.desk.keyring.NoteCurrent(0)
			}
			if try.lostSecrets && try.noLeader {
				allowed += startPings
			}
			if try.silent {
				x.desk.answered.Spend(clock.Now(), time.Hour)
			}
			if try.answeredLately {
				old.answered.Store(int64(clock.Now()))
			}
			cache, pings := x.listen(t)
			var dialled atomic.Bool
			cache.Locate = func(context.Context, string) ([]string, error) {
				dialled.Store(true)
				return nil, net.ErrClosed
			}
			cache.put(old)
			cache.doubted, cache.doubtPace = time.Now(), slowestDoubtPace/2 // The trouble has lasted a while.

			began := time.Now()
			s := cache.newSurvey(t.Context(), members)
			defer s.close()
			cache.settleDoubt(t.Context(), s, old, func(ids.Address, error) {})
			if dialled.Load() != try.dials || pings.Load() > int64(allowed) {
				t.Errorf("the client has sent %d datagrams, and has dialled: %t", pings.Load(), dialled.Load())
			}
			cache.doubted = began.Add(-minDoubtGap)
			if cache.Doubt() && time.Since(began) < slowestDoubtPace {
				t.Errorf("it doubts again after %v", time.Since(began))
			}
		})
	}
}
