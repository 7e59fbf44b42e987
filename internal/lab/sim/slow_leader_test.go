package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Modelled on a run of real processes. The members are short of CPU, and groups keep being handed over between the live
// servers.
func TestFailoverIsInTimeThoughStarvedMembersKeepMovingGroups(t *testing.T) {
	knownbug.OnlyOnRequest(t) // About one seed in six misses the 10 s.
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { failOverAmidMoves(t, seed) })
	}
}

func failOverAmidMoves(t *testing.T, seed uint64) {
	s := newScenario(t, withLease(lease.Max), func(setup *Setup) {
		setup.Size, setup.Seed = Size{Servers: 6, Groups: 2000, Tenants: 2000}, setup.Seed+seed
	})
	s.Run(11 * time.Second)
	dead, asker := s.Primary(2), s.NewClient()
	live := where(s.Servers, func(m *Machine) bool { return m != dead })
	var move func()
	move = func() {
		op := catalog.Operation{Kind: catalog.Handover, Server: pick(s.rand, live...).Address}
		for len(op.Groups) < 64 {
			if g := s.Catalog().Groups[ids.GroupID(1+s.rand.IntN(s.setup.Groups))]; g.Primary != dead.Address {
				op.Groups = append(op.Groups, g.ID)
			}
		}
		s.begin(op)
		s.After(300*ms, move)
	}
	dead.PowerOff()
	move()
	each(s.Members, s.keepStalling)
	each(s.Members, func(m *Machine) { m.SlowDisk(tolerableSync) })
	began := s.now
	s.get(asker, 2)
	t.Logf("served after %v", s.now-began)
}
