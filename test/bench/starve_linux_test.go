package bench

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// The lease is long, and the server is the only one, so its tenants must sit out each stop of 70 ms.
func TestBenchStarvesAServerInSlices(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	figures := benchFigures(t, "--raw --servers 1 --lease 2s --fault starve --fault-for 1s")
	if wait := figures["victim_longest_wait_ms"]; wait < 50 || wait > float64(rig.Promise.Milliseconds()) {
		t.Errorf("the victim's tenants waited %v ms; want most of a stop, and at most %v", wait, rig.Promise)
	}
}
