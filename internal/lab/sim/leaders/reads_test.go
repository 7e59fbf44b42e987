package leaders

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The leader and one follower save every raise, and no third member does.
func TestReadsEndThoughEntriesAreNotCommitted(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*sim.Machine){"two disks hang": (*sim.Machine).HangDisk, "one hangs and one member is dead": (*sim.Machine).Kill} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t)
			leader := s.Leader()
			followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *sim.Machine) bool { return m == leader })
			followers[0].HangDisk()
			lose(followers[1])
			s.Until("a raise is stuck", func() bool { return leader.Member().Catalog().Applied.Before(followers[2].Drive.Last) })
			whole, keys, _ := s.Reads(leader)
			s.Expect(whole && keys, "behind a raise, the catalog was confirmed: %v; the revoked keys: %v", whole, keys)

			s.SubmitAt(leader, scene.Creation(100))
			s.Until("a command is stuck", func() bool { return followers[2].Drive.View().GroupOf(100) != nil })
			_, keys, backup := s.Reads(leader)
			s.Expect(keys && backup != nil, "behind a command, the revoked keys were confirmed: %v; a backup: %v", keys, backup != nil)
			_, keys, _ = s.Reads(followers[2])
			s.Expect(keys, "a follower did not confirm its revoked keys")
		})
	}
}

// The copy has saved the revocation, and has forgotten that it was committed.
func TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys(t *testing.T) {
	s := scene.NewScenario(t)
	leader, confirmed := s.Leader(), false
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*sim.Machine{leader}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	revoke := catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}}
	s.Submit(revoke, func(o catalog.Outcome) { confirmed = o.Err == nil })
	s.Until("the leader has saved the entry", func() bool { return len(leader.Drive.View().RevokedKeys.Keys) > 0 })
	snapshot := leader.Snapshot()
	heal()
	s.Until("the command is confirmed", func() bool { return confirmed })

	heal = loseAcknowledgements()
	s.Run(sim.Milli)
	snapshot.Restore(false)
	leader.Perform(func(now clock.Instant) {
		leader.Member().ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, current bool) {
			if current && len(leader.Member().Catalog().RevokedKeys.Keys)+len(pending) == 0 {
				s.Failf("stale catalog: it lacks a revocation that was confirmed")
			}
		})
	})
	s.Run(time.Second)
	heal()
	s.Recovers()
}

// No vote can be saved, so there is no leader.
func TestReadsEndThoughNoDiskSaves(t *testing.T) {
	s := scene.NewScenario(t)
	scene.Each(s.Members, (*sim.Machine).HangDisk)
	s.Run(20 * time.Second)
	backups := 0
	for _, m := range s.Members {
		_, keys, backup := s.Reads(m)
		s.Expect(keys, "%v did not confirm its revoked keys", m)
		if backup != nil {
			backups++
		}
	}
	s.Expect(backups > 0, "no member gave a backup")
}

// A client needs two members' word. Each follower's log is always behind the leader's, which is needed for a majority.
func TestMembersWithSlowDisksConfirmTheirRevokedKeys(t *testing.T) {
	s := scene.NewScenario(t)
	leader := s.Leader()
	followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *sim.Machine) bool { return m == leader })
	followers[0].Kill()
	scene.Each(followers[1:], func(m *sim.Machine) { m.SlowDisk(1500 * sim.Milli) })
	s.Run(3 * time.Second)
	for range 10 {
		_, keys, _ := s.Reads(followers[1])
		s.Expect(keys, "a slow follower did not confirm its revoked keys")
	}
}

// For all that the members can tell, the leader's original has committed the change, and others have revoked a key since.
func TestRevokedKeysAreConfirmedThoughAChangeOfMembersIsStuck(t *testing.T) {
	s := scene.NewScenario(t)
	leader := s.Leader()
	followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *sim.Machine) bool { return m == leader })
	s.Run(5 * time.Second)
	scene.Each(followers[:2], (*sim.Machine).HangDisk)
	s.SubmitAt(leader, scene.RemoveMember(followers[0])) // Before the leader can know of the disks.
	s.Until("the change is stuck", func() bool { return !leader.Drive.View().Membership.Has(followers[0].Address) })
	s.Run(6 * time.Second)
	_, keys, _ := s.Reads(leader)
	s.Expect(keys, "the leader did not confirm its revoked keys")
}

// Clients need two members' word, so both members with good disks must give it.
func TestReadsEndThoughHalfOfTheDisksHoldAStuckCommand(t *testing.T) {
	t.Parallel()
	key := ids.RevokedKey{Key: 1, Until: 1 << 50}
	for name, command := range map[string]func(s scene.Scenario, hung *sim.Machine) catalog.Operation{
		"a revocation": func(scene.Scenario, *sim.Machine) catalog.Operation {
			return catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}}
		},
		"a removal":   func(_ scene.Scenario, hung *sim.Machine) catalog.Operation { return scene.RemoveMember(hung) },
		"an addition": func(s scene.Scenario, _ *sim.Machine) catalog.Operation { return scene.AddMember(s.NewMember()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewStory(t)
			hung, good := s.Followers()[:2], []*sim.Machine{s.A, s.Followers()[2]}
			op := command(s.Scenario, hung[0])
			s.Run(time.Second)
			scene.Each(hung, (*sim.Machine).HangDisk)
			s.SubmitAt(s.A, op)
			s.Run(5 * time.Second)
			s.Expect(s.A.Drive.View().Changed != s.A.Member().Catalog().Changed, "the command is not stuck")
			for _, m := range good {
				pending, current := s.RevokedKeys(m)
				s.Expect(current && slices.Equal(pending, op.Keys), "%v confirmed its revoked keys: %v; with %v", m, current, pending)
			}
			_, _, backup := s.Reads(s.A)
			s.Expect(backup != nil, "the leader gave no backup")
		})
	}
}

// Three members are a majority of the four, but not enough of the five without the newcomer.
func TestReadBehindAStuckAdditionAsksTheNewcomer(t *testing.T) {
	s := scene.NewStory(t)
	newcomer := s.NewMember()
	s.Run(time.Second)
	s.SubmitAt(s.A, scene.AddMember(newcomer))
	s.Run(5 * time.Second)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.SubmitAt(s.A, scene.AddMember(newcomer))
	s.Until("the change is stuck", func() bool { return s.A.Drive.View().Membership.Has(newcomer.Address) })
	s.B.Kill()
	s.Run(time.Second)
	_, current := s.RevokedKeys(s.A)
	s.Expect(current, "the leader did not confirm its revoked keys")
}

// The catalog will refuse the command, since it names too many tenants, but only once it is committed.
func TestRevokedKeysAreConfirmedThoughALargeEntryIsStuck(t *testing.T) {
	s := scene.NewStory(t)
	scene.Each(s.Followers()[:2], (*sim.Machine).HangDisk)
	op, before := catalog.Operation{Kind: catalog.Create}, len(s.A.Drive.File)
	for i := range ids.TenantID(125_000) {
		op.Tenants = append(op.Tenants, 1<<32+i)
	}
	s.SubmitAt(s.A, op)
	s.Until("the entry is stuck", func() bool { return len(s.A.Drive.File) > before+1<<20 })
	s.Run(time.Second)
	_, keys, backup := s.Reads(s.A)
	s.Expect(keys && backup != nil, "the revoked keys were confirmed: %v; a backup: %v", keys, backup != nil)
}

// The leader's original commits a removal. It then tries to revoke a key with one other member, which makes two of the three that
// are left. The copy hears the two members that lack the revocation.
func TestRestoredLeaderConfirmsNoStaleKeysBehindAChangeOfMembers(t *testing.T) {
	s := scene.NewStory(t)
	followers := s.Followers()
	removed, partner, behind := followers[0], followers[1], followers[2]
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*sim.Machine{s.A}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	s.SubmitAt(s.A, scene.RemoveMember(removed))
	s.Until("all have saved the change", func() bool {
		return !slices.ContainsFunc(s.Members, func(m *sim.Machine) bool { return m.Drive.View().Membership.Changes == 0 })
	})
	snapshot := s.A.Snapshot()
	scene.Each([]*sim.Machine{removed, behind}, (*sim.Machine).HangDisk)
	heal()
	s.SubmitAt(s.A, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	revoked := s.Await(300*sim.Milli, func() bool { return len(partner.Member().Catalog().RevokedKeys.Keys) > 0 })
	s.Expect(len(s.Members) == 3, "the removal was not committed")

	partner.PowerOff()
	loseAcknowledgements()
	s.Run(sim.Milli)
	snapshot.Restore(false)
	keys, current := s.RevokedKeys(s.A)
	s.Expect(!current || !revoked || len(keys) > 0, "stale catalog: it lacks a revocation that was committed")
}

// Unlike in the story above, no member has applied the removal.
func TestRevokedKeysAreConfirmedThoughARemovalIsStuckAndAnotherMemberIsDead(t *testing.T) {
	s := scene.NewStory(t)
	followers := s.Followers()
	scene.Each(followers[:2], (*sim.Machine).HangDisk)
	s.SubmitAt(s.A, scene.RemoveMember(followers[0])) // Before the leader can know of the disks.
	s.Until("the change is stuck", func() bool { return !s.A.Drive.View().Membership.Has(followers[0].Address) })
	s.Run(5 * time.Second)
	followers[1].Kill()
	_, current := s.RevokedKeys(s.A)
	s.Expect(current, "the leader did not confirm its revoked keys")
}

// The leader's original commits a removal with two others, of which only one hears that. The copy hears the other, and the
// removed member. To the copy this is the story above, so the original must not have revoked a key.
func TestRestoredLeaderConfirmsNoStaleKeysBehindARemovalThatFewHaveApplied(t *testing.T) {
	s := scene.NewStory(t)
	followers := s.Followers()
	removed, partner, behind := followers[0], followers[1], followers[2]
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*sim.Machine{s.A}, sim.Noise{Loss: 1, Only: scene.RaftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	s.SubmitAt(s.A, scene.RemoveMember(removed))
	s.Until("all have saved the change", func() bool {
		return !slices.ContainsFunc(s.Members, func(m *sim.Machine) bool { return m.Drive.View().Membership.Changes == 0 })
	})
	snapshot := s.A.Snapshot()
	index := uint64(s.A.Drive.View().Membership.Since.Revision)
	tellsOfCommit := func(m *msg.Message) bool { return sim.RaftOf(m) != nil && sim.RaftOf(m).GetCommit() >= index }
	s.Disturb(s.Members, []*sim.Machine{removed, behind}, sim.Noise{Loss: 1, Only: tellsOfCommit})
	heal()
	s.SubmitAt(s.A, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	s.Run(150 * sim.Milli)
	s.Expect(partner.Member().Catalog().Membership.Changes == 1, "the change was not committed")
	revoked := len(partner.Member().Catalog().RevokedKeys.Keys)

	partner.PowerOff()
	loseAcknowledgements()
	s.Run(sim.Milli)
	snapshot.Restore(false)
	keys, current := s.RevokedKeys(s.A)
	s.Expect(!current || len(keys) >= revoked, "stale catalog: it lacks a revocation that was committed")
}

// Three of the four share two members with any majority of the five.
func TestRevokedKeysAreConfirmedThoughAnAdditionIsStuckAndTheNewcomerIsDead(t *testing.T) {
	s := scene.NewStory(t)
	newcomer := s.NewMember()
	s.Run(time.Second)
	s.SubmitAt(s.A, scene.AddMember(newcomer))
	s.Run(5 * time.Second)
	scene.Each([]*sim.Machine{s.B, s.C}, (*sim.Machine).HangDisk)
	s.SubmitAt(s.A, scene.AddMember(newcomer))
	s.Until("the change is stuck", func() bool { return s.A.Drive.View().Membership.Has(newcomer.Address) })
	scene.Each([]*sim.Machine{s.B, newcomer}, (*sim.Machine).Kill)
	s.Run(time.Second)
	_, current := s.RevokedKeys(s.A)
	s.Expect(current, "the leader did not confirm its revoked keys")
}
