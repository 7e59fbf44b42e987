package test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

func (r *rig) newMember() *cluster.Process {
	r.t.Helper()
	p, err := r.NewMember()
	r.must(err)
	return p
}

// hasVoters fails unless the status comes to list exactly the cluster's members, all as voters.
func (r *rig) hasVoters(count int) {
	r.t.Helper()
	r.await("the members are all voters", func(s cluster.Status) bool {
		other := func(m cluster.Member) bool { return !m.Voter || !slices.Contains(r.Store(), m.Address) }
		return len(s.Store.Members) == count && !slices.ContainsFunc(s.Store.Members, other)
	})
}

func TestStoreGrowsToSixMembersAndShrinksBack(t *testing.T) { growAndShrink(t, stores["four"]) }

func growAndShrink(t *testing.T, config cluster.Config) {
	longTest(t)
	r := start(t, shape{Config: config, ahead: true})
	first := r.Members()
	r.must(r.AddMember(deadline(t, patience), r.newMember()))
	last := r.newMember()
	r.must(r.AddMember(deadline(t, patience), last))
	r.hasVoters(len(first) + 2)
	if said := r.run("member add %s", last.Address); !strings.Contains(said, "Destroy every copy") {
		t.Errorf("the command does not warn of old copies of disks: %s", said)
	}

	// The larger store outlives two of the first members, and those come back with their first command lines.
	first[0].Kill()
	first[1].Kill()
	r.primary(1).Kill()
	r.servesAll()
	r.restart(slices.DeleteFunc(r.Processes(), (*cluster.Process).Running)...)

	for range 2 {
		leader := r.leader()
		r.must(r.RemoveMember(deadline(t, patience), leader))
		r.run("member remove %s", leader.Address)
		awaitLog(t, leader, "not one of the store's members")
	}
	r.hasVoters(len(first))
}

func TestEveryMemberIsReplacedByOneAtANewAddress(t *testing.T) {
	replaceEveryMember(t, cluster.Config{})
}

func TestEveryMemberOfSixIsReplacedByOneAtANewAddress(t *testing.T) {
	longTest(t)
	replaceEveryMember(t, stores["six"])
}

// Tickets last so briefly here that the clients need new ones from members that they were never told of.
func TestEveryMemberIsReplacedByOneAtANewAddressUnderTLS(t *testing.T) {
	longTest(t)
	replaceEveryMember(t, cluster.Config{Secure: true, MemberFlags: []string{"--ticket-life", "4s"}})
}

func replaceEveryMember(t *testing.T, config cluster.Config) {
	r := start(t, shape{Config: config, ahead: true})
	first := r.Members()
	first[0].Kill()
	if len(first) == 4 { // The harder order. Six have no room.
		r.must(r.AddMember(deadline(t, patience), r.newMember()))
		r.must(r.RemoveMember(deadline(t, patience), first[0]))
	} else {
		r.must(r.ReplaceMember(deadline(t, patience), first[0]))
	}
	for _, p := range first[1:] {
		r.must(r.ReplaceMember(deadline(t, patience), p))
		r.must(os.RemoveAll(p.DataDir))
	}
	r.hasVoters(len(first))

	// Only the store can say that a tenant is unknown, so the client must have learned where the store now is.
	if _, err := r.library.Next(deadline(t, promise), 1_000_000); !errors.Is(err, tso.ErrUnknownTenant) {
		t.Errorf("asking for an unknown tenant gave %v", err)
	}
	r.primary(1).Kill()
	r.servesAll()

	// The first newcomer's command line names only itself and members that are gone.
	for _, p := range r.Members() {
		p.Kill()
	}
	for _, p := range r.Members() {
		r.must(p.Start())
	}
	r.servesAll()
}

func TestRemovedMemberShowsTheWayToTheStore(t *testing.T) {
	r := start(t, shape{idle: true})
	old := r.Members()[0]
	r.must(r.AddMember(deadline(t, patience), r.newMember()))
	r.must(r.RemoveMember(deadline(t, patience), old))
	old.Kill()
	r.must(old.Start())

	client, err := tso.Dial(deadline(t, patience), []string{old.Address})
	r.must(err)
	defer client.Close()
	_, err = client.Next(deadline(t, promise), 1)
	r.must(err)
	r.run("tenant create 1000 --store %s", old.Address)
	server := r.Servers()[0]
	server.Kill()
	server.Args[slices.Index(server.Args, "--store")+1] = old.Address
	r.restart(server)

	r.must(r.AddMember(deadline(t, patience), old))
	r.hasVoters(5)
}

func TestMemberThatCannotJoinSaysWhy(t *testing.T) {
	r := start(t, shape{idle: true})
	notAdded := r.newMember()
	r.must(notAdded.Start())
	awaitLog(t, notAdded, "add it with `tso member add")

	notStarted := r.newMember()
	added := r.begin("member add %s", notStarted.Address)
	eventually(t, "the status says why", func() bool { return strings.Contains(r.run("status"), "hears nothing from that address") })
	r.must(notStarted.Start())
	added()
	r.run("member remove %s", notStarted.Address)

	rejects(t, r.Cluster, "member add nonsense", "not a host:port")
	for len(r.Members()) > 3 {
		r.must(r.RemoveMember(deadline(t, patience), r.Members()[0]))
	}
	rejects(t, r.Cluster, "member remove "+r.Members()[0].Address, "the fewest")
}

// The disk and the command line have no other member in common, as if the disk were another cluster's.
func TestMemberReturnsOnADiskFromBeforeEveryChangeWithItsPeersUpToDate(t *testing.T) {
	r := start(t, shape{idle: true})
	first := r.Members()
	old, err := os.ReadFile(logOf(first[0]))
	r.must(err)
	for _, p := range first[1:] {
		r.must(r.ReplaceMember(deadline(t, patience), p))
	}
	first[0].Kill()
	r.must(os.WriteFile(logOf(first[0]), old, 0o600))
	first[0].Args[slices.Index(first[0].Args, "--peers")+1] = strings.Join(r.Store(), ",")
	r.restart(first[0])
	r.hasVoters(4)
}

func TestNewcomerWithAnotherClustersDiskSaysSoAndIsNotAdded(t *testing.T) {
	r := start(t, shape{idle: true})
	other := startCluster(t, cluster.Config{Servers: 1})
	donor := other.Members()[0]
	// After a change of members, a disk that does not match --peers is no longer refused out of hand.
	r.must(other.RemoveMember(deadline(t, patience), donor))
	donor.Kill()

	newcomer := r.newMember()
	r.must(os.Rename(donor.DataDir, newcomer.DataDir))
	r.must(newcomer.Start())
	awaitLog(t, newcomer, "check --peers and --data")
	rejects(t, r.Cluster, "member add "+newcomer.Address+" --timeout 3s", "safe to repeat")
	if voters := r.voters(); len(voters) != 4 {
		t.Errorf("the voters are %v", voters)
	}
}

// An operator who is told that a member was removed goes on to destroy its disk.
func TestRemovingAMemberByAnotherNameDoesNotClaimSuccess(t *testing.T) {
	r := start(t, shape{idle: true})
	address := r.Members()[0].Address
	alias := "localhost" + address[strings.LastIndex(address, ":"):]
	if said := r.run("member remove %s", alias); !strings.Contains(said, "nothing was removed") || !strings.Contains(said, address) {
		t.Errorf("the command said: %s", said)
	}
	r.hasVoters(4)
}

func TestServerThatHasLeftIsForgotten(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Servers: 4, Lease: longLease}})
	server := r.primary(1)
	r.run("server drain %s", server.Address)
	rejects(t, r.Cluster, "server remove "+server.Address, "is running")
	server.Kill()
	r.run("server remove %s", server.Address)
	r.run("server remove %s", server.Address)
	if said := r.run("status --json"); strings.Contains(said, `"address":"`+server.Address) {
		t.Errorf("the status still lists the server: %s", said)
	}
	for _, g := range r.status().Groups {
		if slices.Contains(g.Members, server.Address) {
			t.Errorf("group %d still lists the server", g.ID)
		}
	}
	r.restart(server)
}
