package fallback

import (
	"testing"
	"time"
)

func TestWaitForAHandshakeDrawsNoCopies(t *testing.T) {
	p := newPair()
	for end := p.now.Add(3 * time.Second); p.now < end; p.now = p.now.Add(renewalInterval) {
		p.post(p.server)
		p.member.NoteKeyless(p.now, other) // Its grant waits on the link.
	}
	p.renewFor(time.Second)
	if p.extra() != 0 {
		t.Errorf("once the member had its key, %d messages went on the links", p.extra())
	}
}

func TestDatagramsThatAreBlockedFromTheFirstKeyOnAreCopiedWithinASecond(t *testing.T) {
	p := newPair()
	p.server.loss, p.member.loss = 1, 1
	p.server.NoteKeyless(p.now, other)
	p.member.NoteKeyless(p.now, other)
	p.renewFor(time.Second)
	if sent, answered := p.renewFor(time.Minute); answered != sent {
		t.Errorf("%d of %d renewals were answered", answered, sent)
	}
}
