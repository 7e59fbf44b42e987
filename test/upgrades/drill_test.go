package upgrades

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// releaseWithOpenDrills is the last whose drills served any caller.
const releaseWithOpenDrills = "../testdata/releases/v0.2.0"

func TestDrillByAReleasedCommandServesOnlyCallersThatNameIt(t *testing.T) {
	released, _ := rig.BuildRelease(t, releaseWithOpenDrills)
	older := olderBuild(t)
	live := rig.StartBare(t, cluster.Config{Binary: released})
	drill := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	restore := rig.Words("restore %s --drill --advanced-to none --store %s", live.TakeBackup(), drill.StoreFlag())
	if said, err := exec.Command(released, restore...).CombinedOutput(); err == nil || !strings.Contains(string(said), "needs a go-ahead") {
		t.Fatalf("the command that gives no go-ahead ended with %v: %s", err, said)
	}
	if said, err := exec.Command(older, restore...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	drill.Operate("get 1 --cluster %s", drill.OwnCluster().Hex())
	if got, err := drill.Dial().Next(rig.Deadline(t, 3*time.Second), 1); !errors.Is(err, wire.Drill) {
		t.Errorf("the drill gave %d, %v", got, err)
	}
}

func TestDrillGivesNothingToAReleasedAgentThatStartedBeforeIt(t *testing.T) {
	rig.LongTest(t)
	released, _ := rig.BuildRelease(t, releaseWithOpenDrills)
	live := rig.StartBare(t, cluster.Config{})
	drill := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	agent := assert.Must(drill.NewAgent())
	agent.Binary, agent.Args = released, rig.Words("agent --listen %s --store %s,%s", agent.Address, drill.Store()[0], drill.Store()[1])
	drill.Must(agent.Start())
	time.Sleep(4 * time.Second) // It tries to work out the ID of the empty cluster.
	drill.Operate("restore %s --drill --advanced-to none", live.TakeBackup())
	drill.Operate("get 1 --cluster %s", drill.OwnCluster().Hex())
	if a := rig.PostOnce(rig.Deadline(t, rig.Patience), rig.TimestampsURL(agent.Address, 1)); a.First != 0 {
		t.Errorf("the drill gave %d", a.First)
	}
}
