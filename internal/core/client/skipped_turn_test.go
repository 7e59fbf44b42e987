package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Patience keeps a new call with its primary at first. That must not cost the standby its turn.
func TestPatientTenantTurnsFirstToTheStandbyThatLastServedIt(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1, "hidden", "helpful", "dead")
	served := false
	for range 5 {
		s.core.network.NoteReply(s.at, &s.core.servers["helpful"].Path, maxBackoff, 0)
		s.call(1)
		s.live(3*time.Second, func(to ids.Address, r wire.Request) {
			if to == "dead" && served {
				t.Fatal("the other standby was asked first")
			}
			if to == "helpful" {
				s.forward(r, 200)
				served = true
			}
		})
		s.expectAllServed()
	}
}
