package failover

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestStallOfOneBusyServerBringsDownNoOtherUnderAnySeed(t *testing.T) {
	knownbug.OnlyOnRequest(t) // About one seed in 400 shows it.
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := 1; seed <= 1200 && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			run := exec.Command(os.Args[0], "-test.run=^TestStallOfOneBusyServerBringsDownNoOther$", fmt.Sprint("-sim.seed=", seed))
			if out, err := run.CombinedOutput(); err != nil {
				return fmt.Errorf("seed %d: %w\n%s", seed, err, out)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		t.Error(err)
	}
}
