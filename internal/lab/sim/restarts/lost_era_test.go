package restarts

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// This is TestServerThatRanInALostEraServesInTheNext with every server, and a client that has routes from the lost era.
func TestFleetAndClientThatRanInALostEraOutliveAFailoverInTheNext(t *testing.T) {
	s := scene.NewStory(t)
	s.Blackout()
	disk := s.Pair.Backup()
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(time.Minute) })
	s.PowerOn(s.Pair.And(s.A)...)
	client := s.Clients[0]
	s.Get(client, 2)
	heal := s.Cut(s.Servers, s.Members)
	scene.Each(s.Pair.And(s.A), (*sim.Machine).PowerOff)
	s.Run(time.Second)
	scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
	s.Pair.SwapDisk(disk)
	scene.Each(s.Pair.And(s.C), (*sim.Machine).Start)
	s.Unjudged(10*time.Second, nil) // The judge would take the lost era for the real one.
	heal()

	for range 3 {
		call := client.Call(2, 1, time.Minute)
		s.Unjudged(2*time.Minute, func() bool { return call.Ended })
		s.Expect(call.Outcome == history.Issued && call.Wait() <= sim.RecoveryLimit, "not served in time: %v", call.Call)
		s.At[s.C.Member().Catalog().GroupOf(2).Primary].PowerOff()
	}
}

// The clocks were once a day fast, so they no longer number eras. Two restarts share only two disks that
// go back, so only a random step tells them apart.
func TestTwoRestartsFromTwoOldDisksTakeDifferentErasThoughClocksWereAhead(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := scene.NewStory(t, func(s *sim.Setup) { s.Seed += seed })
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(sim.Day) })
			s.RestartStore()
			scene.Each(s.Machines, func(m *sim.Machine) { m.SetWall(0) })
			s.Run(time.Second)
			s.Blackout()
			b, c := s.Members[1], s.Members[2]
			diskOfB, diskOfC := b.Backup(), c.Backup()
			restart := func(partner *sim.Machine) ids.Era {
				scene.Each([]*sim.Machine{b, c, partner}, (*sim.Machine).Start)
				s.Unjudged(sim.RecoveryLimit, partner.Member().Serving)
				s.Expect(partner.Member().Serving(), "the store has not restarted")
				return partner.Member().Catalog().Era
			}
			first := restart(s.Members[0])
			scene.Each(s.Members, (*sim.Machine).PowerOff)
			b.SwapDisk(diskOfB)
			c.SwapDisk(diskOfC)
			s.Unjudged(time.Second, nil)
			s.Expect(restart(s.Members[3]) != first, "both restarts took era %d", first)
		})
	}
}
