package test

import (
	"errors"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

const century = 100 * 365 * 24 * hour

// nearRealTime demands that tenants' timestamps are no further ahead than a restart or a restore takes them.
func (r *rig) nearRealTime(tenants ...uint64) {
	r.t.Helper()
	for _, tenant := range tenants {
		if lead := time.Until(tso.Timestamp(r.get(tenant)).Time()); lead > 20*time.Second {
			r.t.Errorf("tenant %d, which nobody advanced, is %v ahead", tenant, lead)
		}
	}
}

func TestAdvanceMovesNoOtherTenantThroughAMergeARestartAndARestore(t *testing.T) {
	longTest(t)
	r := start(t, shape{})
	neighbour := r.status().Group(1).Tenants[1]
	r.run("tenant advance 1 --to %d --force", r.get(1)+century)
	r.run("tenant advance 3 --to %d --force", uint64(math.MaxInt64))
	r.run("group merge 1 3 --into 2")
	r.nearRealTime(neighbour, 2)

	epoch := r.status().Group(2).Epoch
	majority := r.Members()[:majorityOf(r.Members())]
	killAll(majority)
	for _, p := range majority[1:] {
		r.must(p.Start())
	}
	_, err := r.WaitStatus(deadline(t, patience), func(s cluster.Status) error {
		if s.Group(2).Epoch == epoch {
			return errors.New("the store has not restarted")
		}
		return nil
	})
	r.must(err)
	r.servesAll()
	r.nearRealTime(neighbour, 2)

	file := filepath.Join(t.TempDir(), "tso.backup")
	r.run("backup %s", file)
	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.lose()
	next.run(restoreCommand, file, "none")
	next.nearRealTime(neighbour, 2)
	r.continuesOn(next.Cluster)
}

func TestTenantCreatedAboveAValueStartsAboveIt(t *testing.T) {
	r := start(t, shape{})
	for i, above := range []uint64{r.get(1) + hour/3600, r.get(1) + hour, r.get(1) + century} {
		tenant := uint64(1000 + i)
		for range 2 {
			r.run("tenant create %d --group 1 --above %d", tenant, above)
			if got := r.get(tenant); got <= above || got > above+hour {
				t.Errorf("created above %d, tenant %d got %d", above, tenant, got)
			}
		}
	}
	r.nearRealTime(1)
}

// The operator does what docs/recovery.md says: advance, back up, and later restore with "--advanced-to none".
func TestBackupFromADeposedLeaderCannotLackAConfirmedAdvance(t *testing.T) {
	longTest(t)
	r := start(t, shape{idle: true, Config: cluster.Config{Network: true}})
	file := filepath.Join(t.TempDir(), "tso.backup")
	deposed := r.leader()
	var others []string
	for _, m := range without(r.Members(), deposed) {
		others = append(others, m.Address)
	}
	// The deposed leader is the member nearest to the operator, so its answer would come first.
	r.Network().Impair(others, []string{cluster.Clients}, cluster.Condition{Delay: 2 * time.Millisecond})
	to := r.get(1) + 48*hour
	r.Network().Cut([]string{deposed.Address}, others)
	r.run("tenant advance 1 --to %d --force", to)
	r.run("backup %s", file)
	r.servesAll()

	next := &rig{Cluster: startCluster(t, cluster.Config{}), t: t}
	r.lose()
	next.run(restoreCommand, file, "none")
	r.continuesOn(next.Cluster)
}

func TestConfirmedCommandIsNotUndoneByOneThatTimedOut(t *testing.T) {
	t.Parallel()
	for timedOut, confirmed := range map[string]string{"tenant delete 1": "tenant create 1 --group 1", "tenant move 1 --to 2": "tenant move 1 --to 1"} {
		t.Run(timedOut, func(t *testing.T) {
			r := start(t, shape{idle: true, Config: cluster.Config{Lease: longLease}})
			r.primary(1).Pause()
			if _, err := r.Run(deadline(t, patience), words("%s --timeout 500ms", timedOut)...); err == nil {
				t.Fatal("the command ended though the tenant's primary is stalled")
			}
			r.run("%s", confirmed)
			status, err := r.WaitStatus(deadline(t, patience), func(s cluster.Status) error {
				if len(s.Transfers) > 0 {
					return errors.New("a transfer is unfinished")
				}
				return nil
			})
			r.must(err)
			if group := status.GroupOf(1).ID; group != 1 {
				t.Errorf("`tso %s` was confirmed last, but tenant 1 is now in group %d", confirmed, group)
			}
		})
	}
}
