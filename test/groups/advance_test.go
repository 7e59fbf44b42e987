package groups

import (
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

const century = 100 * 365 * 24 * rig.Hour

// nearRealTime demands that tenants' timestamps are no further ahead than a restart or a restore takes them.
func nearRealTime(r *rig.Rig, tenants ...uint64) {
	r.T.Helper()
	for _, tenant := range tenants {
		if lead := time.Until(tso.Timestamp(r.Get(tenant)).Time()); lead > 20*time.Second {
			r.T.Errorf("tenant %d, which nobody advanced, is %v ahead", tenant, lead)
		}
	}
}

func TestAdvanceMovesNoOtherTenantThroughAMergeARestartAndARestore(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{})
	neighbour := r.StatusNow().Group(1).Tenants[1]
	r.Operate("tenant advance 1 --to %d --force", r.Get(1)+century)
	r.Operate("tenant advance 3 --to %d --force", uint64(math.MaxInt64))
	r.Operate("group merge 1 3 --into 2")
	nearRealTime(r, neighbour, 2)

	epoch := r.StatusNow().Group(2).Epoch
	majority := r.Members()[:rig.MajorityOf(r.Members())]
	rig.KillAll(majority)
	for _, p := range majority[1:] {
		r.Must(p.Start())
	}
	_, err := r.WaitStatus(rig.Deadline(t, rig.Patience), func(s cluster.Status) error {
		if s.Group(2).Epoch == epoch {
			return errors.New("the store has not restarted")
		}
		return nil
	})
	r.Must(err)
	r.ServesAll()
	nearRealTime(r, neighbour, 2)

	file := filepath.Join(t.TempDir(), "tso.backup")
	r.Operate("backup %s", file)
	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Lose()
	next.Operate(rig.RestoreCommand, file, "none")
	nearRealTime(next, neighbour, 2)
	r.ContinuesOn(next.Cluster)
}

func TestTenantCreatedAboveAValueStartsAboveIt(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	for i, above := range []uint64{r.Get(1) + rig.Hour/3600, r.Get(1) + rig.Hour, r.Get(1) + century} {
		tenant := uint64(1000 + i)
		for range 2 {
			r.Operate("tenant create %d --group 1 --above %d --force", tenant, above)
			if got := r.Get(tenant); got <= above || got > above+rig.Hour {
				t.Errorf("created above %d, tenant %d got %d", above, tenant, got)
			}
		}
	}
	nearRealTime(r, 1)
}

// The operator does what docs/recovery.md says: advance, back up, and later restore with "--advanced-to none".
func TestBackupFromADeposedLeaderCannotLackAConfirmedAdvance(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Idle: true, Config: cluster.Config{Network: true}})
	file := filepath.Join(t.TempDir(), "tso.backup")
	deposed := r.Leader()
	var others []string
	for _, m := range rig.Without(r.Members(), deposed) {
		others = append(others, m.Address)
	}
	// The deposed leader is the member nearest to the operator, so its answer would come first.
	r.Network().Impair(others, []string{cluster.Clients}, cluster.Condition{Delay: 2 * time.Millisecond})
	to := r.Get(1) + 48*rig.Hour
	r.Network().Cut([]string{deposed.Address}, others)
	r.Operate("tenant advance 1 --to %d --force", to)
	r.Operate("backup %s", file)
	r.ServesAll()

	next := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
	r.Lose()
	next.Operate(rig.RestoreCommand+" --gone %s", file, "none", r.StoreFlag()) // Their relays still take connections.
	r.ContinuesOn(next.Cluster)
}

func TestConfirmedCommandIsNotUndoneByOneThatTimedOut(t *testing.T) {
	t.Parallel()
	for timedOut, confirmed := range map[string]string{"tenant delete 1": "tenant create 1 --group 1", "tenant move 1 --to 2": "tenant move 1 --to 1"} {
		t.Run(timedOut, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Idle: true, Config: cluster.Config{Lease: rig.LongLease}})
			r.Primary(1).Pause()
			if _, err := r.Run(rig.Deadline(t, rig.Patience), rig.Words("%s --timeout 500ms", timedOut)...); err == nil {
				t.Fatal("the command ended though the tenant's primary is stalled")
			}
			r.Operate("%s", confirmed)
			status, err := r.WaitStatus(rig.Deadline(t, rig.Patience), func(s cluster.Status) error {
				if len(s.Transfers) > 0 {
					return errors.New("a transfer is unfinished")
				}
				return nil
			})
			r.Must(err)
			if group := status.GroupOf(1).ID; group != 1 {
				t.Errorf("`tso %s` was confirmed last, but tenant 1 is now in group %d", confirmed, group)
			}
		})
	}
}
