package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"

	"github.com/ledgerline/tso/internal/lab/history"
)

// This is TestServerThatRanInALostEraServesInTheNext with every server, and a client that has routes from the lost era.
func TestFleetAndClientThatRanInALostEraOutliveAFailoverInTheNext(t *testing.T) {
	s := newStory(t)
	s.blackout()
	disk := s.pair.Backup()
	each(s.machines, func(m *Machine) { m.SetWall(time.Minute) })
	s.powerOn(s.pair.and(s.a)...)
	client := s.Clients[0]
	s.get(client, 2)
	heal := s.Cut(s.Servers, s.Members)
	each(s.pair.and(s.a), (*Machine).PowerOff)
	s.Run(time.Second)
	each(s.machines, func(m *Machine) { m.SetWall(0) })
	s.pair.SwapDisk(disk)
	each(s.pair.and(s.c), (*Machine).Start)
	s.unjudged(10*time.Second, nil) // The judge would take the lost era for the real one.
	heal()

	for range 3 {
		call := client.Call(2, 1, time.Minute)
		s.unjudged(2*time.Minute, func() bool { return call.Ended })
		s.expect(call.Outcome == history.Issued && call.Wait() <= recoveryLimit, "not served in time: %v", call.Call)
		s.at[s.c.member().Catalog().GroupOf(2).Primary].PowerOff()
	}
}

// The clocks were once a day fast, so they no longer number eras. Two restarts share only two disks that
// go back, so only a random step tells them apart.
func TestTwoRestartsFromTwoOldDisksTakeDifferentErasThoughClocksWereAhead(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newStory(t, func(s *Setup) { s.Seed += seed })
			each(s.machines, func(m *Machine) { m.SetWall(day) })
			s.restartStore()
			each(s.machines, func(m *Machine) { m.SetWall(0) })
			s.Run(time.Second)
			s.blackout()
			b, c := s.Members[1], s.Members[2]
			diskOfB, diskOfC := b.Backup(), c.Backup()
			restart := func(partner *Machine) ids.Era {
				each([]*Machine{b, c, partner}, (*Machine).Start)
				s.unjudged(recoveryLimit, partner.member().Serving)
				s.expect(partner.member().Serving(), "the store has not restarted")
				return partner.member().Catalog().Era
			}
			first := restart(s.Members[0])
			each(s.Members, (*Machine).PowerOff)
			b.SwapDisk(diskOfB)
			c.SwapDisk(diskOfC)
			s.unjudged(time.Second, nil)
			s.expect(restart(s.Members[3]) != first, "both restarts took era %d", first)
		})
	}
}
