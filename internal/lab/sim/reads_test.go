package sim

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

// reads tells which reads a member completes within a second.
func (s scenario) reads(m *Machine) (whole, keys bool, backup *catalog.Backup) {
	m.do(func(now clock.Instant) {
		m.member().ConfirmLead(now, func(err error) { whole = err == nil })
		m.member().ConfirmRevokedKeys(now, func(_ []ids.RevokedKey, current bool) { keys = current })
		m.member().ConfirmLog(now, func(image raftlog.Image, err error) {
			if err == nil {
				backup, _ = store.BackupOf(image)
			}
		})
	})
	s.Run(time.Second)
	return whole, keys, backup
}

// The leader and one follower save every raise, and no third member does.
func TestReadsEndThoughEntriesAreNotCommitted(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*Machine){"two disks hang": (*Machine).HangDisk, "one hangs and one member is dead": (*Machine).Kill} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			leader := s.Leader()
			followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *Machine) bool { return m == leader })
			followers[0].HangDisk()
			lose(followers[1])
			s.until("a raise is stuck", func() bool { return leader.member().Catalog().Applied.Before(followers[2].drive.last) })
			whole, keys, _ := s.reads(leader)
			s.expect(whole && keys, "behind a raise, the catalog was confirmed: %v; the revoked keys: %v", whole, keys)

			s.submitAt(leader, creation(100))
			s.until("a command is stuck", func() bool { return followers[2].drive.view().GroupOf(100) != nil })
			_, keys, backup := s.reads(leader)
			s.expect(keys && backup != nil, "behind a command, the revoked keys were confirmed: %v; a backup: %v", keys, backup != nil)
			_, keys, _ = s.reads(followers[2])
			s.expect(keys, "a follower did not confirm its revoked keys")
		})
	}
}

// The copy has saved the revocation, and has forgotten that it was committed.
func TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys(t *testing.T) {
	s := newScenario(t)
	leader, confirmed := s.Leader(), false
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*Machine{leader}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	revoke := catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}}
	s.Submit(revoke, func(o catalog.Outcome) { confirmed = o.Err == nil })
	s.until("the leader has saved the entry", func() bool { return len(leader.drive.view().RevokedKeys.Keys) > 0 })
	snapshot := leader.Snapshot()
	heal()
	s.until("the command is confirmed", func() bool { return confirmed })

	heal = loseAcknowledgements()
	s.Run(ms)
	snapshot.Restore(false)
	leader.do(func(now clock.Instant) {
		leader.member().ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, current bool) {
			if current && len(leader.member().Catalog().RevokedKeys.Keys)+len(pending) == 0 {
				s.failf("stale catalog: it lacks a revocation that was confirmed")
			}
		})
	})
	s.Run(time.Second)
	heal()
	s.recovers()
}

// No vote can be saved, so there is no leader.
func TestReadsEndThoughNoDiskSaves(t *testing.T) {
	s := newScenario(t)
	each(s.Members, (*Machine).HangDisk)
	s.Run(20 * time.Second)
	backups := 0
	for _, m := range s.Members {
		_, keys, backup := s.reads(m)
		s.expect(keys, "%v did not confirm its revoked keys", m)
		if backup != nil {
			backups++
		}
	}
	s.expect(backups > 0, "no member gave a backup")
}

// A client needs two members' word. Each follower's log is always behind the leader's, which is needed for a majority.
func TestMembersWithSlowDisksConfirmTheirRevokedKeys(t *testing.T) {
	s := newScenario(t)
	leader := s.Leader()
	followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *Machine) bool { return m == leader })
	followers[0].Kill()
	each(followers[1:], func(m *Machine) { m.SlowDisk(1500 * ms) })
	s.Run(3 * time.Second)
	for range 10 {
		_, keys, _ := s.reads(followers[1])
		s.expect(keys, "a slow follower did not confirm its revoked keys")
	}
}

// For all that the members can tell, the leader's original has committed the change, and others have revoked a key since.
func TestRevokedKeysAreConfirmedThoughAChangeOfMembersIsStuck(t *testing.T) {
	s := newScenario(t)
	leader := s.Leader()
	followers := slices.DeleteFunc(slices.Clone(s.Members), func(m *Machine) bool { return m == leader })
	each(followers[:2], (*Machine).HangDisk)
	s.Run(5 * time.Second)
	s.submitAt(leader, removeMember(followers[0]))
	s.until("the change is stuck", func() bool { return !leader.drive.view().Membership.Has(followers[0].Address) })
	s.Run(time.Second)
	_, keys, _ := s.reads(leader)
	s.expect(keys, "the leader did not confirm its revoked keys")
}

// Clients need two members' word, so both members with good disks must give it.
func TestReadsEndThoughHalfOfTheDisksHoldAStuckCommand(t *testing.T) {
	t.Parallel()
	key := ids.RevokedKey{Key: 1, Until: 1 << 50}
	for name, command := range map[string]func(s scenario, hung *Machine) catalog.Operation{
		"a revocation": func(scenario, *Machine) catalog.Operation {
			return catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{key}}
		},
		"a removal":   func(_ scenario, hung *Machine) catalog.Operation { return removeMember(hung) },
		"an addition": func(s scenario, _ *Machine) catalog.Operation { return addMember(s.NewMember()) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			hung, good := s.followers()[:2], []*Machine{s.a, s.followers()[2]}
			op := command(s.scenario, hung[0])
			s.Run(time.Second)
			each(hung, (*Machine).HangDisk)
			s.submitAt(s.a, op)
			s.Run(5 * time.Second)
			s.expect(s.a.drive.view().Changed != s.a.member().Catalog().Changed, "the command is not stuck")
			for _, m := range good {
				pending, current := s.revokedKeys(m)
				s.expect(current && slices.Equal(pending, op.Keys), "%v confirmed its revoked keys: %v; with %v", m, current, pending)
			}
			_, _, backup := s.reads(s.a)
			s.expect(backup != nil, "the leader gave no backup")
		})
	}
}

// Three members are a majority of the four, but not enough of the five without the newcomer.
func TestReadBehindAStuckAdditionAsksTheNewcomer(t *testing.T) {
	s := newStory(t)
	newcomer := s.NewMember()
	s.Run(time.Second)
	s.submitAt(s.a, addMember(newcomer))
	s.Run(5 * time.Second)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.submitAt(s.a, addMember(newcomer))
	s.until("the change is stuck", func() bool { return s.a.drive.view().Membership.Has(newcomer.Address) })
	s.b.Kill()
	s.Run(time.Second)
	_, current := s.revokedKeys(s.a)
	s.expect(current, "the leader did not confirm its revoked keys")
}

// revokedKeys returns what a member says of the revoked keys within a second.
func (s scenario) revokedKeys(m *Machine) (keys []ids.RevokedKey, current bool) {
	m.do(func(now clock.Instant) {
		m.member().ConfirmRevokedKeys(now, func(pending []ids.RevokedKey, ok bool) {
			keys, current = slices.Concat(m.member().Catalog().RevokedKeys.Keys, pending), ok
		})
	})
	s.Run(time.Second)
	return keys, current
}

// The catalog will refuse the command, since it names too many tenants, but only once it is committed.
func TestRevokedKeysAreConfirmedThoughALargeEntryIsStuck(t *testing.T) {
	s := newStory(t)
	each(s.followers()[:2], (*Machine).HangDisk)
	op, before := catalog.Operation{Kind: catalog.Create}, len(s.a.drive.file)
	for i := range ids.TenantID(125_000) {
		op.Tenants = append(op.Tenants, 1<<32+i)
	}
	s.submitAt(s.a, op)
	s.until("the entry is stuck", func() bool { return len(s.a.drive.file) > before+1<<20 })
	s.Run(time.Second)
	_, keys, backup := s.reads(s.a)
	s.expect(keys && backup != nil, "the revoked keys were confirmed: %v; a backup: %v", keys, backup != nil)
}

// The leader's original commits a removal. It then tries to revoke a key with one other member, which makes two of the three that
// are left. The copy hears the two members that lack the revocation.
func TestRestoredLeaderConfirmsNoStaleKeysBehindAChangeOfMembers(t *testing.T) {
	s := newStory(t)
	followers := s.followers()
	removed, partner, behind := followers[0], followers[1], followers[2]
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*Machine{s.a}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	s.submitAt(s.a, removeMember(removed))
	s.until("all have saved the change", func() bool {
		return !slices.ContainsFunc(s.Members, func(m *Machine) bool { return m.drive.view().Membership.Changes == 0 })
	})
	snapshot := s.a.Snapshot()
	each([]*Machine{removed, behind}, (*Machine).HangDisk)
	heal()
	s.submitAt(s.a, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	revoked := s.Await(300*ms, func() bool { return len(partner.member().Catalog().RevokedKeys.Keys) > 0 })
	s.expect(len(s.Members) == 3, "the removal was not committed")

	partner.PowerOff()
	loseAcknowledgements()
	s.Run(ms)
	snapshot.Restore(false)
	keys, current := s.revokedKeys(s.a)
	s.expect(!current || !revoked || len(keys) > 0, "stale catalog: it lacks a revocation that was committed")
}

// Unlike in the story above, no member has applied the removal.
func TestRevokedKeysAreConfirmedThoughARemovalIsStuckAndAnotherMemberIsDead(t *testing.T) {
	s := newStory(t)
	followers := s.followers()
	each(followers[:2], (*Machine).HangDisk)
	s.Run(5 * time.Second)
	s.submitAt(s.a, removeMember(followers[0]))
	s.until("the change is stuck", func() bool { return !s.a.drive.view().Membership.Has(followers[0].Address) })
	followers[1].Kill()
	_, current := s.revokedKeys(s.a)
	s.expect(current, "the leader did not confirm its revoked keys")
}

// The leader's original commits a removal with two others, of which only one hears that. The copy hears the other, and the
// removed member. To the copy this is the story above, so the original must not have revoked a key.
func TestRestoredLeaderConfirmsNoStaleKeysBehindARemovalThatFewHaveApplied(t *testing.T) {
	s := newStory(t)
	followers := s.followers()
	removed, partner, behind := followers[0], followers[1], followers[2]
	loseAcknowledgements := func() func() {
		return s.Disturb(s.Members, []*Machine{s.a}, Noise{Loss: 1, Only: raftMessages(pb.MsgAppResp)})
	}
	heal := loseAcknowledgements()
	s.submitAt(s.a, removeMember(removed))
	s.until("all have saved the change", func() bool {
		return !slices.ContainsFunc(s.Members, func(m *Machine) bool { return m.drive.view().Membership.Changes == 0 })
	})
	snapshot := s.a.Snapshot()
	index := uint64(s.a.drive.view().Membership.Since.Revision)
	tellsOfCommit := func(m *msg.Message) bool { return raftOf(m) != nil && raftOf(m).GetCommit() >= index }
	s.Disturb(s.Members, []*Machine{removed, behind}, Noise{Loss: 1, Only: tellsOfCommit})
	heal()
	s.submitAt(s.a, catalog.Operation{Kind: catalog.RevokeKeys, Keys: []ids.RevokedKey{{Key: 1, Until: 1 << 50}}})
	s.Run(150 * ms)
	s.expect(partner.member().Catalog().Membership.Changes == 1, "the change was not committed")
	revoked := len(partner.member().Catalog().RevokedKeys.Keys)

	partner.PowerOff()
	loseAcknowledgements()
	s.Run(ms)
	snapshot.Restore(false)
	keys, current := s.revokedKeys(s.a)
	s.expect(!current || len(keys) >= revoked, "stale catalog: it lacks a revocation that was committed")
}

// Three of the four share two members with any majority of the five.
func TestRevokedKeysAreConfirmedThoughAnAdditionIsStuckAndTheNewcomerIsDead(t *testing.T) {
	s := newStory(t)
	newcomer := s.NewMember()
	s.Run(time.Second)
	s.submitAt(s.a, addMember(newcomer))
	s.Run(5 * time.Second)
	each([]*Machine{s.b, s.c}, (*Machine).HangDisk)
	s.submitAt(s.a, addMember(newcomer))
	s.until("the change is stuck", func() bool { return s.a.drive.view().Membership.Has(newcomer.Address) })
	each([]*Machine{s.b, newcomer}, (*Machine).Kill)
	s.Run(time.Second)
	_, current := s.revokedKeys(s.a)
	s.expect(current, "the leader did not confirm its revoked keys")
}
