package scene

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/sim"
)

func MustPass(t *testing.T, r sim.Result) bool {
	t.Helper()
	if r.Err != nil {
		t.Errorf("seed %d: %v\nreplay: %s", r.Seed, r.Err, r.Replay())
	}
	return r.Err == nil
}
