package test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// startBare returns a cluster with nine tenants, which no rig judges, because the test takes its majority away.
func startBare(t *testing.T, config cluster.Config) *rig {
	t.Parallel()
	r := &rig{Cluster: startCluster(t, config), t: t}
	r.run("init --groups 3 --tenants 9")
	return r
}

// parties divides a store for a restart from the worst majority. That consists of the largest minority, which will have
// missed a command, and of the members that are left over, of which the first will have a bad disk. The rest are away.
func (r *rig) parties() (lagging []*cluster.Process, bad *cluster.Process, away []*cluster.Process) {
	leader := r.leader()
	members := append(without(r.Members(), leader), leader)
	minority := len(members) - majorityOf(members)
	return members[:minority], members[minority], members[len(members)-minority:]
}

// restartWithout starts every process but some, and demands that a tenant is served in time. It returns the timestamp.
func (r *rig) restartWithout(away []*cluster.Process, tenant uint64) uint64 {
	r.t.Helper()
	for _, p := range r.Processes() {
		if !slices.Contains(away, p) {
			r.must(p.Start())
		}
	}
	var ts uint64
	_, err := fmt.Sscan(r.run("get %d --timeout %v", tenant, promise), &ts)
	r.must(err)
	return ts
}

func TestOldDiskUndoesNoConfirmedCommand(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := startBare(t, config)
		lagging, reverted, away := r.parties()
		old := readFile(t, logOf(reverted))
		killAll(lagging)
		r.run("tenant create 99")

		killAll(r.Processes())
		r.must(os.WriteFile(logOf(reverted), []byte(old), 0o600))
		r.restartWithout(away, 1)
		r.get(99)
	}, "four", "six")
}

// Damage to a log's last record passes for a torn write, so the member starts without it, as if its disk were old.
func TestOneFlippedBitUndoesNoConfirmedCommand(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := startBare(t, config)
		lagging, damaged, away := r.parties()
		killAll(lagging)
		killAll(r.Servers()) // So no raise of a ceiling follows the command.
		time.Sleep(time.Second)
		r.run("tenant create 10")
		killAll(r.Members())

		log := []byte(readFile(t, logOf(damaged)))
		log[len(log)-1] ^= 1
		r.must(os.WriteFile(logOf(damaged), log, 0o600))
		r.restartWithout(away, 1)
		awaitLog(t, damaged, "cutting a torn write")
		r.get(10)
	}, "four", "six")
}

func TestLongAdvanceOutlastsARestartWithOneOldDisk(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := startBare(t, config)
		lagging, reverted, away := r.parties()
		old := readFile(t, logOf(reverted))
		killAll(lagging)
		r.run("tenant advance 1 --to %d --force --timeout 5s", r.get(1)+48*hour)
		before := r.get(1)

		killAll(r.Processes())
		r.must(os.WriteFile(logOf(reverted), []byte(old), 0o600))
		if after := r.restartWithout(away, 1); after <= before {
			t.Errorf("tenant 1 went back by %v", tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
		}
	}, "four", "six")
}

// A removed member's disk that has not saved the removal could help to start a second store.
func TestRemovingADeadMemberAssumesNoDiskDestroyed(t *testing.T) {
	r := start(t, shape{idle: true})
	dead := without(r.Members(), r.leader())[0]
	dead.Kill()
	rejects(t, r.Cluster, "member remove "+dead.Address+" --timeout 7s", "--destroyed")
	r.prints("status", "has not saved")
	r.must(r.RemoveMember(deadline(t, patience), dead))
	r.hasVoters(3)
}

func TestThreeOrFiveMembersFormNoStoreAndSayWhy(t *testing.T) {
	t.Parallel()
	for members, choice := range map[int]string{3: "TSO_STRICT=false", 5: "TSO_STRICT=true"} {
		t.Run(choice, func(t *testing.T) {
			t.Parallel()
			c, err := cluster.New(cluster.Config{Binary: binary, Env: environment, Dir: evidenceDir(t), Members: members})
			r := &rig{Cluster: c, t: t}
			r.must(err)
			defer r.Close()
			for _, p := range r.Processes() {
				p.Env = append(p.Env, choice)
				r.must(p.Start())
			}
			r.statusSays("list 4 or 6 in --peers")
			awaitLog(t, r.Members()[0], "list 4 or 6 in --peers")
			rejects(t, c, "init --groups 1 --tenants 1", "list 4 or 6 in --peers")
		})
	}
}

// statusSays waits until `tso status` answers, and mentions something.
func (r *rig) statusSays(mention string) {
	r.t.Helper()
	eventually(r.t, "the status says "+mention, func() bool {
		said, _ := r.Run(deadline(r.t, patience), "status")
		return strings.Contains(said, mention)
	})
}

// A blackout comes while a member of four is being replaced, and one of the other three is lost in it.
// The operator does what docs/recovery.md says.
func TestOperatorCanEndTheWaitOfAnOddStore(t *testing.T) {
	longTest(t)
	r := startBare(t, stores["four"])
	replaced := r.Members()[0]
	r.must(r.RemoveMember(deadline(t, patience), replaced))
	replaced.Kill()
	r.run("tenant advance 1 --to %d", r.get(1)+hour)
	before, lost := r.get(1), r.Members()[0]
	killAll(r.Processes())
	r.must(os.RemoveAll(lost.DataDir))
	for _, p := range without(r.Processes(), lost) {
		r.must(p.Start())
	}
	r.statusSays("all service stops while any of them is down")
	rejects(t, r.Cluster, "get 1 --timeout 5s", "")

	r.must(lost.Start())
	awaitLog(t, lost, "tso member overrule "+lost.Address)
	r.run("member overrule %s", lost.Address)
	r.run("get 1 --timeout %v", promise)
	r.must(r.AddMember(deadline(t, patience), r.newMember()))
	r.hasVoters(4)
	if after := r.get(1); after <= before {
		t.Errorf("tenant 1 got %d, and then %d", before, after)
	}
}

func TestStatusSaysWhenTheStoreIsOddAndWhatThatCosts(t *testing.T) {
	const odd = "odd number of members"
	t.Parallel()
	for name, cost := range map[string]string{"four": "all service stops while any of them is down", "six": "outlasts the loss of only one"} {
		t.Run(name, func(t *testing.T) {
			r := startBare(t, stores[name])
			if status := r.run("status"); strings.Contains(status, odd) {
				t.Errorf("four members are called odd:\n%s", status)
			}
			r.must(r.RemoveMember(deadline(t, patience), r.Members()[0]))
			for form, said := range map[string]string{
				"text": r.run("status"),
				"JSON": strings.Join(printed[report.Status](r, "status").Problems, "\n"),
				"page": fetch(t, "http://"+r.leader().Address+"/"),
			} {
				if !strings.Contains(said, odd) || !strings.Contains(said, cost) {
					t.Errorf("the %s does not say %q and %q:\n%s", form, odd, cost, said)
				}
			}
		})
	}
}
