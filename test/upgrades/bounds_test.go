package upgrades

import (
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestReleasedClusterGivesARealMinimumOnceItsVersionIsRaised(t *testing.T) {
	rig.LongTest(t)
	released, _ := rig.BuildRelease(t, firstRelease)
	began := time.Now()
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Binary: released}, Idle: true})
	r.RestartAllAs(rig.Binary)
	var bounds tso.Bounds
	said, err := exec.CommandContext(t.Context(), rig.Binary, "bounds", "--json", "--store", r.Members()[0].Address).Output()
	r.Must(err)
	r.Must(json.Unmarshal(said, &bounds))
	if bounds.Min.Time().Before(began.Add(-7500 * time.Millisecond)) {
		t.Errorf("the minimum is of %v, long before the cluster began", bounds.Min.Time())
	}
}
