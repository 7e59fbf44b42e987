package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestRequestAndItsRoundAllocateNothing(t *testing.T) {
	s := beginAtRest(t)
	var grant msg.Grant
	message := &msg.Message{Grant: &grant}
	allocations := testing.AllocsPerRun(100, func() {
		s.at = s.at.Add(100 * time.Microsecond)
		s.ask(wire.Request{Tenant: 1})
		for _, m := range s.Outbox.Messages {
			grant = *grantOf(m.Message.Renew)
			s.Outbox.Reuse(m.Message)
			s.Step(s.at, m.To, message)
		}
		s.expect(wire.Issued)
		s.Outbox.Reset()
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}
