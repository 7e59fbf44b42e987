package identity

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// docs/recovery.md: "Another cluster's disk is refused." After a blackout one member and one server are up before the
// rest, and that member has been given a copy of a disk of another cluster, which is running.
func TestAnotherClustersDiskLeadsNobodyToThatCluster(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, foreign := range map[string]bool{"control: an empty disk": false, "another cluster's disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			r.Operate("init --groups 3 --tenants 9")
			other.Operate("init --groups 3 --tenants 9")
			other.Operate("tenant create 10") // Its entry tells the disks that the first is committed.
			r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
			before := r.Get(1)

			rig.KillAll(r.Processes())
			member, server := r.Members()[0], r.Servers()[0]
			r.Must(os.Remove(rig.LogOf(member)))
			if foreign {
				r.Must(os.WriteFile(rig.LogOf(member), []byte(rig.ReadFile(t, rig.LogOf(other.Leader()))), 0o600))
			}
			r.Must(member.Start())
			r.Must(server.Start())
			time.Sleep(2 * time.Second)
			if said, err := r.Run(rig.Deadline(t, rig.Patience), "tenant", "delete", "2", "--timeout", "2s"); err == nil {
				t.Errorf("with most members down, the operator was told: %s", said)
			}
			if other.StatusNow().GroupOf(2).ID == 0 {
				t.Error("tenant 2 was deleted in the other cluster")
			}

			for _, p := range slices.Concat(r.Members()[1:], r.Servers()[1:]) {
				r.Must(p.Start())
			}
			r.Get(1) // The cluster serves again.
			a := rig.Post(rig.Deadline(t, rig.Promise), "1", "", server.Address)
			if a.First != 0 && a.First <= before {
				t.Errorf("tenant 1 had %d, and %v then gave it %d, which is %v earlier", before, server, a.First, between(a.First, before))
			}
		})
	}
}

// docs/operations.md: "An old command line works as long as one address on it answers." One member has been replaced by
// the book, and another cluster has since taken its address. Nothing has failed.
func TestAddressThatAnotherClusterHasTakenLeadsNobodyToThatCluster(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, taken := range map[string]bool{"control: the address is unused": false, "the address is taken": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			r.Operate("init --groups 3 --tenants 60")
			r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
			before, oldLine, gone := r.Get(1), r.Store(), r.Members()[0]
			r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), gone))

			other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			other.Operate("init --groups 3 --tenants 60")
			if taken {
				gone.Args = []string{"store", "--listen", gone.Address, "--peers", other.StoreFlag() + "," + gone.Address, "--data", gone.DataDir + "-taken"}
				r.Must(gone.Start())
				other.Operate("member add %s", gone.Address)
			}

			const tries = 30
			var backward, notDeleted, strayDeleted, strayBackups int
			for range tries {
				library, err := tso.Dial(rig.Deadline(t, rig.Patience), oldLine)
				r.Must(err)
				if got, err := library.Next(rig.Deadline(t, rig.Promise), 1); err == nil && uint64(got) <= before {
					backward++
				}
				library.Close()
			}
			run := func(format string, args ...any) (string, error) {
				return r.Run(rig.Deadline(t, rig.Patience), append(rig.Words(format, args...), "--store", strings.Join(oldLine, ","))...)
			}
			file := filepath.Join(t.TempDir(), "tso.backup")
			own, _, _ := strings.Cut(r.Operate("backup %s --json", file), ",") // The cluster's ID comes first.
			for tenant := uint64(2); tenant < 2+tries; tenant++ {
				if _, err := run("tenant delete %d", tenant); err == nil && r.StatusNow().GroupOf(tenant).ID != 0 {
					notDeleted++
				}
				if other.StatusNow().GroupOf(tenant).ID == 0 {
					strayDeleted++
				}
				if said, err := run("backup %s --json", file); err == nil && !strings.HasPrefix(said, own) {
					strayBackups++
				}
			}
			server := r.Servers()[0] // Its command line is the old one.
			for range tries / 3 {
				server.Kill()
				r.Must(server.Start())
				if a := rig.Post(rig.Deadline(t, rig.Promise), "1", "", server.Address); a.First != 0 && a.First <= before {
					t.Errorf("%v was restarted, and gave tenant 1 a timestamp %v back", server, between(a.First, before))
					break
				}
			}
			if backward+notDeleted+strayDeleted+strayBackups > 0 {
				t.Errorf("of %d tries each: %d new clients got a timestamp an hour back; %d deletes were confirmed and not done; "+
					"%d deleted the other cluster's tenant; %d backups replaced the file with the other cluster's",
					tries, backward, notDeleted, strayDeleted, strayBackups)
			}
		})
	}
}

func between(earlier, later uint64) time.Duration {
	return tso.Timestamp(later).Time().Sub(tso.Timestamp(earlier).Time())
}

// docs/operations.md says that an old list of addresses works as long as one of them answers. Here two of the three
// do. The third was a former member's, and a member of another cluster has it now. Neither cluster uses TLS.
func TestNewClientJoinsNoOtherClusterAtOneOfItsAddresses(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Groups: 1, Tenants: 1, Idle: true, Ahead: true})
	other := rig.StartCluster(t, cluster.Config{Servers: 1})
	r.Must(other.Init(rig.Deadline(t, rig.Patience), 1, 1))

	for name, third := range map[string]string{"taken": other.Store()[0], "control": "127.0.0.1:1"} {
		t.Run(name, func(t *testing.T) {
			for i := range 30 {
				earlier := r.Get(1)
				client, err := tso.Dial(t.Context(), []string{r.Store()[0], r.Store()[1], third})
				r.Must(err)
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
				got, err := client.Next(ctx, 1)
				cancel()
				client.Close()
				if err == nil && uint64(got) <= earlier {
					t.Fatalf("client %d got %d, after %d had been received", i+1, got, earlier)
				}
			}
		})
	}
}
