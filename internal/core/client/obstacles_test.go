package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestASlowCallIsExplainedByWhatWasInItsOwnWay(t *testing.T) {
	s := beginWith(t, Config{ExplainsWaits: true})
	for _, want := range []Obstacle{{"primary", wire.OverLimit}, {"primary", wire.NoLease}, {Server: "primary"}} {
		call := s.call(1)
		s.live(wire.SlowWait*3/2, func(to ids.Address, r wire.Request) {
			if to == "primary" && want.Reason != 0 {
				s.refuse(r, want.Reason)
			}
		})
		s.live(5*time.Second, s.serveAll)
		if got, _ := s.core.Explain(s.core.now, call); call.First == 0 || got != want {
			t.Errorf("the call got %d, and had %v in its way; want %v", call.First, got, want)
		}
	}
}

func TestOnlyARequestForACallThatHasWaitedLongIsLate(t *testing.T) {
	s := begin(t)
	call, late := s.call(1), 0
	s.live(time.Second, func(_ ids.Address, r wire.Request) {
		if r.Late && call.Waited(s.core.now) < wire.SlowWait {
			t.Errorf("a request is late after %v", call.Waited(s.core.now))
		} else if r.Late {
			late++
		}
	})
	if late == 0 {
		t.Error("no request was late in a second")
	}
}
