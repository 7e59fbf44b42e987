package routing

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The primary answers only on streams. A standby answers datagrams and has a lease, so the route looks alive. But it can neither
// reach the primary nor claim the group. The client may have spent most of its 10 s on waiting out a lease before this.
func TestClientDialsItsPrimaryOnceAStandbyHasGivenUpForwarding(t *testing.T) {
	s := scene.NewStory(t, func(s *sim.Setup) { s.Lease = 250 * sim.Milli })
	primary := []*sim.Machine{s.Primary(1)}
	standbys := sim.Where(s.Servers, func(m *sim.Machine) bool { return m != primary[0] })
	client := s.NewClient()
	s.Disturb(primary, []*sim.Machine{client}, sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
	s.Cut(primary, standbys)
	s.Disturb(standbys, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Proposal != nil && m.Proposal.Claim != nil }})

	call := client.Call(1, 1, sim.NoTimeout)
	s.Until("the call has ended", func() bool { return call.Ended })
	s.Expect(call.Outcome == history.Issued && s.Primary(1) == primary[0], "the primary did not serve the call: %v", call.Call)
	s.Expect(call.Wait() <= 3*time.Second, "the call waited %v", call.Wait())
}
