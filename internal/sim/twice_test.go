package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
)

// In these stories the store restarts twice, and the second restart knows nothing of the first; see journal/horizon.md.

// restartWith cuts the power to the store and the servers, so that no witness is left, and starts some members again.
func (s story) restartWith(members ...*Machine) {
	each(slices.Concat(s.Members, s.Servers), (*Machine).PowerOff)
	s.Run(10 * ms) // Not even a message in flight.
	each(slices.Concat(members, s.Servers), (*Machine).Start)
	s.Run(4 * time.Second)
}

// loseBetweenSteps advances tenant 2 by a day. One member saves the request, and hears nothing after it.
func (s story) loseBetweenSteps(lost *Machine) (mend func()) {
	s.begin(s.advance(2, day))
	s.until("it has saved the request", func() bool { return len(lost.drive.catalog().Transfers) > 0 })
	mend = s.Disturb(s.Others(lost), []*Machine{lost}, Noise{Loss: 1})
	s.Run(30 * ms)
	lost.PowerOff()
	return mend
}

func TestAdvanceThatOneRestartFoundDoesNotSendTimestampsBackInTheNext(t *testing.T) {
	s := tell(t)
	leader, followers := s.Leader(), s.followers()
	swapped := followers[0]
	backup := swapped.Backup()
	each(followers, (*Machine).PowerOff)
	s.begin(s.advance(2, day)) // Only the leader saves it.
	s.Run(10 * ms)
	s.restartWith(leader, swapped)
	s.served()

	swapped.SwapDisk(backup)
	s.restartWith(followers...)
	s.served()
}

func TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack(t *testing.T) {
	for _, members := range []int{3, 5} {
		t.Run(fmt.Sprint(members, " members"), func(t *testing.T) {
			s := tell(t, func(s *Setup) { s.Members = members })
			leader, followers := s.Leader(), s.followers()
			lost, swapped := followers[0], followers[1:s.majority()]
			var backups [][]byte
			each(swapped, func(m *Machine) { backups = append(backups, m.Backup()) })
			s.loseBetweenSteps(lost)()
			s.restartWith(append(slices.Clone(followers[1:]), leader)...)
			s.Run(3 * time.Second) // Clients ask throughout. Whatever they get now, the next restart must exceed.

			for i, m := range swapped {
				m.SwapDisk(backups[i])
			}
			s.restartWith(followers[:s.majority()]...)
			s.served()
		})
	}
}

func TestRestartInDoubtOfAnAdvanceGoesOnOnceTheMemberIsBack(t *testing.T) {
	for name, returns := range map[string]func(*Machine){
		"with its disk":      func(*Machine) {},
		"with an empty disk": func(m *Machine) { m.SwapDisk(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, withLease(3*time.Second))
			leader, followers, era := s.Leader(), s.followers(), s.Catalog().Era
			s.loseBetweenSteps(followers[0])()
			s.restartWith(leader, followers[1])
			s.Run(time.Minute)
			s.expect(s.Catalog().Era == era, "the store has not waited")
			returns(followers[0])
			followers[0].Start()
			s.served()
		})
	}
}

func TestAdvanceThatLosesAFollowerDoesNotHoldUpALaterRestart(t *testing.T) {
	s := tell(t)
	leader, followers := s.Leader(), s.followers()
	s.loseBetweenSteps(followers[0])()
	s.Run(time.Second)
	s.restartWith(leader, followers[1])
	s.served()
}

func TestAdvanceThatWasNeverCarriedDoesNotSendTimestampsBack(t *testing.T) {
	s := tell(t)
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], followers[1]
	backup := swapped.Backup()
	s.Cut([]*Machine{s.Primary(2)}, s.Members) // So tenant 2 is not deleted yet, and its advance queues behind that.
	s.begin(catalog.Operation{Kind: catalog.Delete, Tenants: []catalog.TenantID{2}})
	s.begin(s.advance(2, day))
	s.Run(100 * ms)
	laggard.PowerOff()
	s.until("the advance is dropped", func() bool { return len(s.Catalog().Transfers) == 0 })
	s.Mend()
	s.judge.absences[2] = &absence{} // Its deletion is about to be lost, as it may be.
	s.restartInTurn(laggard, leader, swapped, backup)
}

func TestRestartFromAStaleLogDoesNotOvershootOneFromALaterLog(t *testing.T) {
	s := tell(t)
	leader, followers := s.Leader(), s.followers()
	laggard, swapped := followers[0], followers[1]
	backup := swapped.Backup()
	laggard.PowerOff()
	s.Run(time.Minute) // Tenant 1 is an hour ahead and all but stands still, which the laggard cannot know.
	s.restartInTurn(laggard, leader, swapped, backup)
}

// restartInTurn restarts the store from one member and then from another, each time with the same old disk.
func (s story) restartInTurn(first, second, swapped *Machine, old []byte) {
	for _, m := range []*Machine{first, second} {
		swapped.SwapDisk(old)
		s.restartWith(m, swapped)
		s.get(s.Clients[0], 1)
	}
}
