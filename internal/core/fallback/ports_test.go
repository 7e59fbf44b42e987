package fallback

import (
	"testing"
	"time"
)

func TestMemberThatAnswersNobodyForATimeKeepsItsPort(t *testing.T) {
	p := newPair()
	p.renewFor(time.Second)
	for end := p.now.Add(10 * time.Second); p.now < end; p.now = p.now.Add(renewalInterval) {
		p.post(p.server) // The member is starting, and may not grant yet.
		if p.member.Port(other) != 0 || p.server.Port(other) != 0 {
			t.Fatalf("no datagram was lost, yet the ports are %d and %d", p.member.Port(other), p.server.Port(other))
		}
	}
}

func TestSenderWhoseDatagramsAreLostTriesAnotherPort(t *testing.T) {
	for _, name := range []string{"server", "member"} {
		p := newPair()
		sender, moved := map[string]*end{"server": p.server, "member": p.member}[name], false
		p.renewFor(time.Second)
		sender.loss = 1
		for range 30 {
			p.renewFor(100 * time.Millisecond)
			moved = moved || sender.Port(other) != 0
		}
		if !moved {
			t.Errorf("the %s has lost every datagram for 3 s, and has kept its port", name)
		}
	}
}
