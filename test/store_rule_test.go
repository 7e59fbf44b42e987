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

// unconfirmed is what a command says when it is on too few disks.
const unconfirmed = "has taken effect, but is not confirmed"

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

// confirms runs a command while the largest minority is down. An even store must confirm it, and an odd one must not.
func (r *rig) confirms(command string) bool {
	r.t.Helper()
	if len(r.Members())%2 == 1 {
		rejects(r.t, r.Cluster, command+" --timeout 5s", unconfirmed)
		return false
	}
	r.run("%s", command)
	return true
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
		confirmed := r.confirms("tenant create 99")

		killAll(r.Processes())
		r.must(os.WriteFile(logOf(reverted), []byte(old), 0o600))
		r.restartWithout(away, 1)
		if confirmed {
			r.get(99)
		}
	}, "four", "six", "three trusting clocks", "five trusting clocks")
}

// Damage to a log's last record passes for a torn write, so the member starts without it, as if its disk were old.
func TestOneFlippedBitUndoesNoConfirmedCommand(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := startBare(t, config)
		lagging, damaged, away := r.parties()
		killAll(lagging)
		killAll(r.Servers()) // So no raise of a ceiling follows the command.
		time.Sleep(time.Second)
		confirmed := r.confirms("tenant create 10")
		killAll(r.Members())

		log := []byte(readFile(t, logOf(damaged)))
		log[len(log)-1] ^= 1
		r.must(os.WriteFile(logOf(damaged), log, 0o600))
		r.restartWithout(away, 1)
		awaitLog(t, damaged, "cutting a torn write")
		if confirmed {
			r.get(10)
		}
	}, "four", "three trusting clocks")
}

// A jump of over a day needs --force, which must not also stop the advance from waiting for enough disks.
func TestLongAdvanceOutlastsARestartWithOneOldDisk(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := startBare(t, config)
		lagging, reverted, away := r.parties()
		old := readFile(t, logOf(reverted))
		killAll(lagging)
		_, err := r.Run(deadline(t, patience), words("tenant advance 1 --to %d --force --timeout 5s", r.get(1)+48*hour)...)
		if even := config.Members%2 == 0; even != (err == nil) {
			t.Errorf("with %d members of %d down, the advance gave %v", len(lagging), config.Members, err)
		}
		before := r.get(1)

		killAll(r.Processes())
		r.must(os.WriteFile(logOf(reverted), []byte(old), 0o600))
		if after := r.restartWithout(away, 1); after <= before {
			t.Errorf("tenant 1 went back by %v", tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
		}
	}, "four", "three trusting clocks")
}

func TestCommandOnTooFewDisksSaysSoAndARepeatConfirmsIt(t *testing.T) {
	withStores(t, func(t *testing.T, config cluster.Config) {
		r := start(t, shape{Config: config, idle: true})
		lagging, _, _ := r.parties()
		killAll(lagging)
		rejects(t, r.Cluster, "tenant create 1000 --timeout 5s", unconfirmed)
		r.get(1000)

		confirmed := r.begin("tenant create 1000")
		r.must(lagging[0].Start())
		confirmed()
	}, "three trusting clocks", "five strict")
}

// The round that moves the groups is unconfirmed. The next finds nothing to do, and must not succeed for that reason.
func TestRebalanceIsNotConfirmedOnTooFewDisks(t *testing.T) {
	r := startBare(t, stores["three trusting clocks"])
	emptied := r.primary(1)
	r.run("balancer pause")
	r.run("server drain %s", emptied.Address)
	r.run("server undrain %s", emptied.Address)
	lagging, _, _ := r.parties()
	killAll(lagging)

	rejects(t, r.Cluster, "rebalance --timeout 8s", unconfirmed)
	r.restart(lagging...)
	r.run("rebalance")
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

func TestOddStoreFormsOnlyOnceTheOperatorHasChosen(t *testing.T) {
	t.Parallel()
	for members, choice := range map[int]string{3: "TSO_TRUST_CLOCKS=true", 5: "TSO_STRICT=true"} {
		t.Run(choice, func(t *testing.T) {
			t.Parallel()
			c, err := cluster.New(cluster.Config{Binary: binary, Env: environment, Dir: evidenceDir(t), Members: members})
			r := &rig{Cluster: c, t: t}
			r.must(err)
			defer r.Close()
			for _, p := range r.Processes() {
				r.must(p.Start())
			}
			r.statusSays("--trust-clocks")
			awaitLog(t, r.Members()[0], "--trust-clocks")
			rejects(t, c, "init --groups 1 --tenants 1", "--trust-clocks")

			killAll(r.Members())
			for _, p := range r.Members() {
				p.Env = append(p.Env, choice)
			}
			r.restart(r.Members()...)
			r.run("init --groups 1 --tenants 1")
			r.get(1)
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
	t.Parallel()
	for name, wayOut := range map[string]func(r *rig, lost *cluster.Process){
		"by an empty disk at the address": func(r *rig, lost *cluster.Process) {
			r.must(lost.Start())
			r.run("get 1 --timeout %v", promise)
		},
		"by trusting the clocks for a while": func(r *rig, lost *cluster.Process) {
			for _, p := range without(r.Members(), lost) {
				p.Kill()
				p.Args = append(p.Args, "--trust-clocks")
				r.must(p.Start())
			}
			r.run("get 1 --timeout %v", promise)
			r.must(r.RemoveMember(deadline(r.t, patience), lost))
			r.must(r.AddMember(deadline(r.t, patience), r.newMember()))
		},
	} {
		t.Run(name, func(t *testing.T) {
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
			r.statusSays("waits for [" + lost.Address + "]")
			rejects(t, r.Cluster, "get 1 --timeout 5s", "")

			wayOut(r, lost)
			r.must(r.AddMember(deadline(t, patience), r.newMember()))
			r.hasVoters(4)
			if after := r.get(1); after <= before {
				t.Errorf("tenant 1 got %d, and then %d", before, after)
			}
		})
	}
}

func TestStatusSaysWhenTheStoreIsOddAndWhatThatCosts(t *testing.T) {
	const odd = "odd number of members"
	t.Parallel()
	for name, cost := range map[string]string{"four": "until 3 are back", "five strict": "until all are back", "three trusting clocks": "can send timestamps back"} {
		t.Run(name, func(t *testing.T) {
			r := startBare(t, stores[name])
			if name == "four" {
				if status := r.run("status"); strings.Contains(status, odd) {
					t.Errorf("four members are called odd:\n%s", status)
				}
				r.must(r.RemoveMember(deadline(t, patience), r.Members()[0]))
			}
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
