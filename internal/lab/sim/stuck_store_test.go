package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

func (s story) expectServed(client *Machine, tenant ids.TenantID) {
	s.t.Helper()
	if call := s.ask(client, tenant); call.Outcome != history.Issued {
		s.t.Errorf("tenant %d was not served within 10 s", tenant)
		for _, m := range where(s.Members, (*Machine).running) {
			s.t.Logf("%v, at revision %d: %v", m, m.member().Catalog().Applied.Revision, m.member().Ready())
		}
	}
}

// A dead member has been removed, and its successor is not added yet. One of the three others comes back with an empty
// disk. The other two have never stopped, and hold every committed entry.
func TestStoreOfThreeSurvivesOneEmptyDisk(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t)
		s.c.Retire()
		s.do(removeDead(s.c))
		s.b.Kill()
		revertIf(fault, s.b, nil)
		s.b.Start()
		s.Run(5 * time.Minute)
		s.expectServed(s.Clients[0], 2)
	})
}

// The store once restarted while all clocks were a day fast, so for a day the clocks number no era. Two restarts
// that know nothing of each other then must not take the same term, or Raft would take their logs for one. A would keep a
// catalog of its own for good, and call a tenant unknown that is being served.
func TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		for seed := range uint64(4) { // About half of all seeds take that course.
			t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
				s := newStory(t, func(s *Setup) { s.Seed += seed })
				if fault {
					each(s.machines, func(m *Machine) { m.SetWall(day) })
				}
				s.restartStore()
				each(s.machines, func(m *Machine) { m.SetWall(0) })
				s.Run(5 * time.Second)
				s.blackout()
				disk := s.pair.Backup()
				s.powerOn(s.pair.and(s.a)...)
				s.Run(5 * time.Second)

				heal := s.cutOff(s.a)
				each(s.Servers, (*Machine).Kill)
				s.pair.SwapDisk(disk)
				s.Run(time.Second)
				s.powerOn(s.pair.and(s.c)...)
				s.unjudged(recoveryLimit, s.c.member().Serving)
				s.expect(s.c.member().Serving(), "the store has not restarted, so this test proves nothing")
				s.begin(create(99))
				s.unjudged(5*time.Second, nil)
				heal()
				s.unjudged(5*time.Minute, nil)

				outcomes := map[history.Outcome]int{}
				for _, m := range s.Members {
					client := s.addMachine(fmt.Sprint("client of ", m), startClient)
					client.storeFlag = []ids.Address{m.Address}
					client.Start()
					call := client.Call(99, 1, recoveryLimit)
					s.unjudged(2*recoveryLimit, func() bool { return call.Ended })
					outcomes[call.Outcome]++
				}
				if outcomes[history.Issued] > 0 && outcomes[history.Unknown] > 0 {
					t.Errorf("four clients, which each ask another member first, get %v for tenant 99", outcomes)
				}
			})
		}
	})
}

// unjudged lets time pass, until done if that is not nil. The judge would stop it as soon as two catalogs differ.
func (s story) unjudged(limit time.Duration, done func() bool) {
	if done == nil {
		done = func() bool { return false }
	}
	for end := s.now + limit; s.now < end && !done(); s.failure = nil {
		s.Await(end-s.now, done)
	}
}

// Every disk is wiped, and a new cluster forms at the same addresses. Then three of the old cluster's heartbeats arrive.
func TestLateHeartbeatsOfAnEarlierClusterStopNoMember(t *testing.T) {
	withAndWithout(t, func(t *testing.T, fault bool) {
		s := newStory(t)
		old := s.Catalog().Cluster
		late := func(m *msg.Message) bool { return fault && m != nil && m.Heartbeat != nil && m.Cluster == old }
		release := s.Disturb(s.pair.and(s.c), []*Machine{s.a}, Noise{Stall: true, Only: late})
		s.Run(60 * ms)
		each(s.Clients, (*Machine).Kill)
		s.blackout()
		each(s.Members, func(m *Machine) { m.SwapDisk(nil) })
		s.judge = newJudge() // It would not follow a second cluster.
		s.powerOn(s.Members...)
		s.Form()
		release()
		s.Run(time.Second)
	})
}
