package failover

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/chaos"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// TestChaos is a slice of `tso-lab chaos`. A failure prints the command that draws the same faults.
func TestChaos(t *testing.T) { playChaos(t, rig.Stores["four"]) }

func TestChaosUnderTLS(t *testing.T) { playChaos(t, cluster.Config{Members: 4, Secure: true}) }

func TestChaosWithOtherStores(t *testing.T) {
	rig.LongTest(t)
	rig.WithStores(t, playChaos, "six", "four strict")
}

// Neither half of an even store is a majority, so nothing is owed during these faults. Order is, and so is a recovery.
func TestChaosWithTheStoreInHalves(t *testing.T) {
	rig.LongTest(t)
	rig.WithStores(t, func(t *testing.T, store cluster.Config) {
		playChaosOf(t, store, []string{"halve-store", "halve-cluster"})
	}, "four", "six")
}

func playChaos(t *testing.T, store cluster.Config) { playChaosOf(t, store, nil) }

func playChaosOf(t *testing.T, store cluster.Config, only []string) {
	rig.LongTest(t)
	t.Parallel()
	config := chaos.DefaultConfig()
	config.Only = only
	config.Members, config.Strict, config.Secure = store.Members, store.Strict, store.Secure
	config.Binary, config.Env, config.Dir, config.Seed = rig.Binary, rig.Environment, rig.EvidenceDir(t), 1
	config.Duration, config.Lease, config.Servers, config.Rate = 35*time.Second, 500*time.Millisecond, 4, 200
	config.Progress = func(e *chaos.Episode) { t.Logf("episode %d waited %v: %s", e.Number, e.LongestWait, e.Describe()) }
	result, err := chaos.Run(t.Context(), config)
	if errors.Is(err, cluster.ErrNoNetwork) {
		lacking.Skip(t, "%v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Err(); err != nil {
		t.Errorf("%s\n%v", config.Command(), err)
	}
	var page strings.Builder
	if err := result.WriteReport(&page); err != nil || !strings.Contains(page.String(), result.Episodes[0].Faults[0].Kind) {
		t.Errorf("the report does not show the first fault: %v\n%s", err, &page)
	}
}
