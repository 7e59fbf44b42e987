package members

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestStoreGrowsToSixMembersAndShrinksBack(t *testing.T) { growAndShrink(t, rig.Stores["four"]) }

func growAndShrink(t *testing.T, config cluster.Config) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: config, Ahead: true})
	first := r.Members()
	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), r.StartMember()))
	last := r.StartMember()
	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), last))
	r.HasVoters(len(first) + 2)
	if said := r.Operate("member add %s", last.Address); !strings.Contains(said, "Destroy every copy") {
		t.Errorf("the command does not warn of old copies of disks: %s", said)
	}

	// The larger store outlives two of the first members, and those come back with their first command lines.
	first[0].Kill()
	first[1].Kill()
	r.Primary(1).Kill()
	r.ServesAll()
	r.Restart(slices.DeleteFunc(r.Processes(), (*cluster.Process).Running)...)

	for range 2 {
		leader := r.Leader()
		r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), leader))
		r.Operate("member remove %s", leader.Address)
		rig.AwaitLog(t, leader, "not one of the store's members")
	}
	r.HasVoters(len(first))
}

func TestEveryMemberIsReplacedByOneAtANewAddress(t *testing.T) {
	replaceEveryMember(t, cluster.Config{})
}

func TestEveryMemberOfSixIsReplacedByOneAtANewAddress(t *testing.T) {
	rig.LongTest(t)
	replaceEveryMember(t, rig.Stores["six"])
}

// Tickets last so briefly here that the clients need new ones from members that they were never told of.
func TestEveryMemberIsReplacedByOneAtANewAddressUnderTLS(t *testing.T) {
	rig.LongTest(t)
	replaceEveryMember(t, cluster.Config{Secure: true, MemberFlags: []string{"--ticket-life", "4s"}})
}

func replaceEveryMember(t *testing.T, config cluster.Config) {
	r := rig.Start(t, rig.Shape{Config: config, Ahead: true})
	first := r.Members()
	first[0].Kill()
	if len(first) == 4 { // The harder order. Six have no room.
		r.Must(r.AddMember(rig.Deadline(t, rig.Patience), r.StartMember()))
		r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), first[0]))
	} else {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), first[0]))
	}
	for _, p := range first[1:] {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
		r.Must(os.RemoveAll(p.DataDir))
	}
	r.HasVoters(len(first))

	// Only the store can say that a tenant is unknown, so the client must have learned where the store now is.
	if _, err := r.Library.Next(rig.Deadline(t, rig.Promise), 1_000_000); !errors.Is(err, tso.ErrUnknownTenant) {
		t.Errorf("asking for an unknown tenant gave %v", err)
	}
	r.Primary(1).Kill()
	r.ServesAll()

	// The first newcomer's command line names only itself and members that are gone.
	for _, p := range r.Members() {
		p.Kill()
	}
	for _, p := range r.Members() {
		r.Must(p.Start())
	}
	r.ServesAll()
}

func TestRemovedMemberShowsTheWayToTheStore(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	old := r.Members()[0]
	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), r.StartMember()))
	r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), old))
	old.Kill()
	r.Must(old.Start())

	client, err := tso.Dial(rig.Deadline(t, rig.Patience), []string{old.Address})
	r.Must(err)
	defer client.Close()
	_, err = client.Next(rig.Deadline(t, rig.Promise), 1)
	r.Must(err)
	r.Operate("tenant create 1000 --store %s", old.Address)
	server := r.Servers()[0]
	server.Kill()
	server.Args[slices.Index(server.Args, "--store")+1] = old.Address
	r.Restart(server)

	r.Must(r.AddMember(rig.Deadline(t, rig.Patience), old))
	r.HasVoters(5)
}

func TestMemberThatCannotJoinSaysWhy(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	notAdded := r.StartMember()
	r.Must(notAdded.Start())
	rig.AwaitLog(t, notAdded, "add it with `tso member add")

	notStarted := r.StartMember()
	added := r.Begin("member add %s", notStarted.Address)
	rig.Eventually(t, "the status says why", func() bool { return strings.Contains(r.Operate("status"), "hears nothing from "+notStarted.Address) })
	r.Must(notStarted.Start())
	added()
	r.Operate("member remove %s", notStarted.Address)

	rig.Rejects(t, r.Cluster, "member add nonsense", "not a host:port")
	for len(r.Members()) > 3 {
		r.Must(r.RemoveMember(rig.Deadline(t, rig.Patience), r.Members()[0]))
	}
	rig.Rejects(t, r.Cluster, "member remove "+r.Members()[0].Address, "the fewest")
}

// The disk and the command line have no other member in common, as if the disk were another cluster's.
func TestMemberReturnsOnADiskFromBeforeEveryChangeWithItsPeersUpToDate(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	first := r.Members()
	old, err := os.ReadFile(rig.LogOf(first[0]))
	r.Must(err)
	for _, p := range first[1:] {
		r.Must(r.ReplaceMember(rig.Deadline(t, rig.Patience), p))
	}
	first[0].Kill()
	r.Must(os.WriteFile(rig.LogOf(first[0]), old, 0o600))
	first[0].Args[slices.Index(first[0].Args, "--peers")+1] = strings.Join(r.Store(), ",")
	r.Restart(first[0])
	r.HasVoters(4)
}

func TestNewcomerWithAnotherClustersDiskSaysSoAndIsNotAdded(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	other := rig.StartCluster(t, cluster.Config{Servers: 1})
	donor := other.Members()[0]
	// After a change of members, a disk that does not match --peers is no longer refused out of hand.
	r.Must(other.RemoveMember(rig.Deadline(t, rig.Patience), donor))
	donor.Kill()

	newcomer := r.StartMember()
	r.Must(os.Rename(donor.DataDir, newcomer.DataDir))
	r.Must(newcomer.Start())
	rig.AwaitLog(t, newcomer, "check --peers and --data")
	rig.Rejects(t, r.Cluster, "member add "+newcomer.Address+" --timeout 3s", "safe to repeat")
	if voters := voters(r); len(voters) != 4 {
		t.Errorf("the voters are %v", voters)
	}
}

// An operator who is told that a member was removed goes on to destroy its disk.
func TestRemovingAMemberByAnotherNameDoesNotClaimSuccess(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	address := r.Members()[0].Address
	alias := "localhost" + address[strings.LastIndex(address, ":"):]
	if said := r.Operate("member remove %s", alias); !strings.Contains(said, "nothing was removed") || !strings.Contains(said, address) {
		t.Errorf("the command said: %s", said)
	}
	r.HasVoters(4)
}

func TestServerThatHasLeftIsForgotten(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Servers: 4, Lease: rig.LongLease}})
	server := r.Primary(1)
	r.Operate("server drain %s", server.Address)
	rig.Rejects(t, r.Cluster, "server remove "+server.Address, "is running")
	server.Kill()
	r.Operate("server remove %s", server.Address)
	r.Operate("server remove %s", server.Address)
	if said := r.Operate("status --json"); strings.Contains(said, `"address":"`+server.Address) {
		t.Errorf("the status still lists the server: %s", said)
	}
	for _, g := range r.StatusNow().Groups {
		if slices.Contains(g.Members, server.Address) {
			t.Errorf("group %d still lists the server", g.ID)
		}
	}
	r.Restart(server)
}
