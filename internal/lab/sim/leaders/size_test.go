package leaders

import (
	"errors"
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// beforeInit returns a cluster whose first view will be about 2 MB.
func beforeInit(t *testing.T) scene.Scenario {
	t.Parallel()
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 4, Groups: 10_000, Tenants: 200_000}, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Until("every server has registered", func() bool { return len(s.Catalog().Servers) == len(s.Servers) })
	s.Run(500 * sim.Milli)
	return s
}

func TestALargeDeltaThatIsSlowToArriveIsSentOnce(t *testing.T) {
	s, copies := beforeInit(t), 0
	s.Disturb(s.Members, s.Servers[:1], sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
		if scene.Deltas(m) {
			copies++
		}
		return scene.Deltas(m)
	}})
	s.Perform(s.InitOperation())
	s.Run(500 * sim.Milli)
	s.Expect(copies == 1, "the store sent %d copies of the first view to one server", copies)
}

func TestAServerThatIsSlowToTakeUpTheFirstGroupsKeepsThem(t *testing.T) {
	s := beforeInit(t)
	slow := s.Servers[0]
	s.Perform(s.InitOperation())
	slow.Pause()
	s.Run(500 * sim.Milli)
	s.Expect(s.Catalog().Servers[slow.Address].State == view.Live, "%v was dismissed while it read the first view", slow)
	s.Until("it is dismissed after all", func() bool { return s.Catalog().Servers[slow.Address].State == view.Dismissed })
}

func TestAServerKeepsToAnUpstreamWhoseGrantsWaitBehindALargeDelta(t *testing.T) {
	s, copies := beforeInit(t), 0
	for _, member := range s.Members {
		clogged := false
		s.Disturb([]*sim.Machine{member}, s.Servers[:1], sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
			if scene.Deltas(m) {
				copies, clogged = copies+1, true
			}
			return clogged
		}})
	}
	s.Perform(s.InitOperation())
	s.Run(500 * sim.Milli)
	s.Expect(copies == 1, "the store sent %d copies of the first view to one server", copies)
}

func TestAFleetDoesNotAllFollowTheMemberThatAnsweredFirst(t *testing.T) {
	s := scene.NewScenario(t, func(setup *sim.Setup) { setup.Servers, setup.Lease = 30, 250*sim.Milli })
	for _, m := range s.Servers {
		m.Kill()
	}
	s.Disturb(s.Servers, s.Members[1:], sim.Noise{Late: 1, Delay: 10 * sim.Milli})
	s.Run(500 * sim.Milli)
	for _, m := range s.Servers {
		m.Start()
	}
	s.Run(3000 * sim.Milli)
	followers := map[ids.Incarnation]bool{}
	s.Disturb(s.Servers, s.Members[:1], sim.Noise{Only: func(m *msg.Message) bool {
		if m != nil && m.Renew != nil && m.Renew.Follow {
			followers[m.Renew.Incarnation] = true
		}
		return false
	}})
	s.Run(100 * sim.Milli)
	s.Expect(len(followers) <= 20, "%d of 30 servers follow the nearest member", len(followers))
}

func TestALargeLogThatIsSlowToArriveIsSentToANewcomerOnce(t *testing.T) {
	s, copies := beforeInit(t), 0
	s.Perform(s.InitOperation())
	newcomer := s.Follower()
	s.Disturb(s.Members, []*sim.Machine{newcomer}, sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
		admits := m != nil && m.JoinReply != nil
		if admits {
			copies++
		}
		return admits
	}})
	newcomer.Kill()
	newcomer.Start()
	s.Until("a log is sent", func() bool { return copies > 0 })
	s.Run(210 * sim.Milli) // The newcomer asks again, and asks the other member.
	s.Expect(copies == 1, "the members sent %d copies of the log", copies)
}

func TestARestoreOfAClusterThatHasGroupsPutsNoBackupInTheLog(t *testing.T) {
	s, longest := beforeInit(t), 0
	s.Perform(s.InitOperation())
	s.Disturb(s.Members, s.Members, sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
		if m != nil && m.Raft != nil {
			longest = max(longest, len(m.Raft.Data))
		}
		return false
	}})
	backup, _ := s.Catalog().Backup()
	var refusal *catalog.Error
	s.Submit(catalog.Operation{Kind: catalog.Restore, Backup: backup}, func(outcome catalog.Outcome) { refusal = outcome.Err })
	s.Until("the restore is refused", func() bool { return refusal != nil })
	s.Expect(longest < backup.Tenants(), "a message between members had %d bytes", longest)
}

func TestARestoreThatIsRepeatedWhileUnderWayPutsItsBackupInTheLogOnce(t *testing.T) {
	s, sent, done := beforeInit(t), 0, 0
	backup := &catalog.Backup{Cluster: 1, Term: 1, Time: s.Catalog().Time, LastGroup: 1, Initial: catalog.Initial{Groups: 1}, Groups: []catalog.SavedGroup{{ID: 1}}}
	for tenant := range ids.TenantID(100_000) {
		backup.Groups[0].Tenants = append(backup.Groups[0].Tenants, 1<<40+tenant) // Nine bytes each.
	}
	s.Disturb(s.Members, s.Followers()[:1], sim.Noise{Stall: true, Only: func(m *msg.Message) bool {
		if m != nil && m.Raft != nil {
			sent += len(m.Raft.Data)
		}
		return false
	}})
	for range 3 {
		s.Submit(catalog.Operation{Kind: catalog.Restore, Backup: backup}, func(outcome catalog.Outcome) {
			s.Expect(outcome.Err == nil, "the restore failed: %v", outcome.Err)
			done++
		})
	}
	s.Until("every copy has succeeded", func() bool { return done == 3 })
	s.Expect(sent < 2*9*backup.Tenants(), "a follower was sent %d bytes", sent)
}

// A leader sends no heartbeat while it handles a command, and to sort millions of tenants outlasts an election timeout.
// Time stands still here, so the test counts the memory that such work would take.
func TestALeaderThatDefersARestoreDoesNotGoThroughItsTenants(t *testing.T) {
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 1}, Seed: 1, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Until("the server has registered", func() bool { return len(s.Catalog().Servers) == 1 })
	backup := &catalog.Backup{Cluster: 1, Term: 1, Peers: []ids.Address{"old"}, Time: s.Catalog().Time, LastGroup: 1000, Initial: catalog.Initial{Groups: 1}}
	for id := range ids.GroupID(1000) {
		g := catalog.SavedGroup{ID: id + 1}
		for i := range ids.TenantID(1000) {
			g.Tenants = append(g.Tenants, ids.TenantID(id)*1000+i+1)
		}
		backup.Groups = append(backup.Groups, g)
	}
	leader := s.Leader()
	leader.Perform(func(now clock.Instant) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before) // It counts for the whole process, so this test is not parallel.
		err := leader.Member().Submit(now, 1, catalog.Operation{Kind: catalog.Restore, Backup: backup, ID: 1})
		runtime.ReadMemStats(&after)
		s.Expect(errors.Is(err, store.ErrRestoreMustWait), "the leader said: %v", err)
		allocated := after.TotalAlloc - before.TotalAlloc
		s.Expect(allocated < uint64(backup.Tenants()), "the leader allocated %d bytes", allocated)
	})
}

// A disk takes its room by the size of its last snapshot. A few bytes of the log can make far more tenants than that room holds.
func TestASnapshotFollowsASmallEntryThatMakesTheCatalogLarge(t *testing.T) {
	t.Parallel()
	s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: sim.Size{Servers: 3, Groups: 60, Tenants: 1_000_000}, Seed: 1, Members: 4, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
	s.Until("every server has registered", func() bool { return len(s.Catalog().Servers) == len(s.Servers) })
	s.Perform(s.InitOperation())
	s.Run(3000 * sim.Milli)
	for _, m := range s.Members {
		image, _, _ := raftlog.Decode(m.Drive.File)
		saved, tenants := len(image.Snapshot.GetData()), s.Catalog().Owners.Bytes()
		s.Expect(saved > tenants/2, "%v has a snapshot of %d bytes, and its tenants take %d", m, saved, tenants)
	}
}
