package disks

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// parties divides a store for a restart from the worst majority. That consists of the largest minority, which will have
// missed a command, and of the members that are left over, of which the first will have a bad disk. The rest are away.
func parties(r *rig.Rig) (lagging []*cluster.Process, bad *cluster.Process, away []*cluster.Process) {
	leader := r.Leader()
	members := append(rig.Without(r.Members(), leader), leader)
	minority := len(members) - rig.MajorityOf(members)
	return members[:minority], members[minority], members[len(members)-minority:]
}

func TestOldDiskUndoesNoConfirmedCommand(t *testing.T) {
	rig.WithStores(t, func(t *testing.T, config cluster.Config) {
		r := rig.StartBare(t, config)
		lagging, reverted, away := parties(r)
		old := rig.ReadFile(t, rig.LogOf(reverted))
		rig.KillAll(lagging)
		r.Operate("tenant create 99")

		rig.KillAll(r.Processes())
		r.Must(os.WriteFile(rig.LogOf(reverted), []byte(old), 0o600))
		r.RestartWithout(away, 1)
		r.Get(99)
	}, "four", "six")
}

// Damage to a log's last record passes for a torn write, so the member starts without it, as if its disk were old.
func TestOneFlippedBitUndoesNoConfirmedCommand(t *testing.T) {
	rig.WithStores(t, func(t *testing.T, config cluster.Config) {
		r := rig.StartBare(t, config)
		lagging, damaged, away := parties(r)
		rig.KillAll(lagging)
		rig.KillAll(r.Servers()) // So no raise of a ceiling follows the command.
		time.Sleep(time.Second)
		r.Operate("tenant create 10")
		rig.KillAll(r.Members())

		log := []byte(rig.ReadFile(t, rig.LogOf(damaged)))
		log[len(log)-1] ^= 1
		r.Must(os.WriteFile(rig.LogOf(damaged), log, 0o600))
		r.RestartWithout(away, 1)
		rig.AwaitLog(t, damaged, "cutting a torn write")
		r.Get(10)
	}, "four", "six")
}

func TestLongAdvanceOutlastsARestartWithOneOldDisk(t *testing.T) {
	rig.WithStores(t, func(t *testing.T, config cluster.Config) {
		r := rig.StartBare(t, config)
		lagging, reverted, away := parties(r)
		old := rig.ReadFile(t, rig.LogOf(reverted))
		rig.KillAll(lagging)
		r.Operate("tenant advance 1 --to %d --force --timeout 5s", r.Get(1)+48*rig.Hour)
		before := r.Get(1)

		rig.KillAll(r.Processes())
		r.Must(os.WriteFile(rig.LogOf(reverted), []byte(old), 0o600))
		if after := r.RestartWithout(away, 1); after <= before {
			t.Errorf("tenant 1 went back by %v", tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
		}
	}, "four", "six")
}

// A removed member's disk that has not saved the removal could help to start a second store.
func TestRemovingADeadMemberAssumesNoDiskDestroyed(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	dead := rig.Without(r.Members(), r.Leader())[0]
	dead.Kill()
	rig.Rejects(t, r.Cluster, "member remove "+dead.Address+" --timeout 7s", "--destroyed")
	r.Prints("status", "has not saved")
	r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), dead))
	r.HasVoters(3)
}

func TestThreeOrFiveMembersFormNoStoreAndSayWhy(t *testing.T) {
	t.Parallel()
	for members, choice := range map[int]string{3: "TSO_STRICT=false", 5: "TSO_STRICT=true"} {
		t.Run(choice, func(t *testing.T) {
			t.Parallel()
			c, err := cluster.New(cluster.Config{Binary: rig.Binary, Env: rig.Environment, Dir: rig.EvidenceDir(t), Members: members})
			r := &rig.Rig{Cluster: c, T: t}
			r.Must(err)
			defer r.Close()
			for _, p := range r.Processes() {
				p.Env = append(p.Env, choice)
				r.Must(p.Start())
			}
			r.StatusSays("list 4 or 6 in --peers")
			rig.AwaitLog(t, r.Members()[0], "list 4 or 6 in --peers")
			rig.Rejects(t, c, "init --groups 1 --tenants 1", "list 4 or 6 in --peers")
		})
	}
}

// A blackout comes while a member of four is being replaced, and one of the other three is lost in it.
// The operator does what docs/recovery.md says.
func TestOperatorCanEndTheWaitOfAnOddStore(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartBare(t, rig.Stores["four"])
	replaced := r.Members()[0]
	r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), replaced))
	replaced.Kill()
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	before, lost := r.Get(1), r.Members()[0]
	rig.KillAll(r.Processes())
	r.Must(os.RemoveAll(lost.DataDir))
	for _, p := range rig.Without(r.Processes(), lost) {
		r.Must(p.Start())
	}
	r.StatusSays("all service stops while any of them is down")
	rig.Rejects(t, r.Cluster, "get 1 --timeout 5s", "")

	r.Must(lost.Start())
	rig.AwaitLog(t, lost, "tso member overrule "+lost.Address)
	r.Operate("member overrule %s", lost.Address)
	r.Operate("get 1 --timeout %v", rig.Promise)
	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), r.StartMember()))
	r.HasVoters(4)
	if after := r.Get(1); after <= before {
		t.Errorf("tenant 1 got %d, and then %d", before, after)
	}
}

func TestStatusSaysWhenTheStoreIsOddAndWhatThatCosts(t *testing.T) {
	const odd = "odd number of members"
	t.Parallel()
	for name, cost := range map[string]string{"four": "all service stops while any of them is down", "six": "outlasts the loss of only one"} {
		t.Run(name, func(t *testing.T) {
			r := rig.StartBare(t, rig.Stores[name])
			if status := r.Operate("status"); strings.Contains(status, odd) {
				t.Errorf("four members are called odd:\n%s", status)
			}
			r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), r.Members()[0]))
			for form, said := range map[string]string{
				"text": r.Operate("status"),
				"JSON": strings.Join(rig.Printed[report.Status](r, "status").Problems, "\n"),
				"page": rig.Fetch(t, "http://"+r.Leader().Address+"/"),
			} {
				if !strings.Contains(said, odd) || !strings.Contains(said, cost) {
					t.Errorf("the %s does not say %q and %q:\n%s", form, odd, cost, said)
				}
			}
		})
	}
}
