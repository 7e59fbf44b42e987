package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestVeryBusyTenantLeavesEachForwarderThatMissesARequest(t *testing.T) {
	for name, acknowledges := range map[string]bool{"silent from the start": false, "silent since it took the request": true} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.know(2, "a", "b", "c")
			s.call(1)
			advice := s.values(200)
			advice.Forwarder = "forwarder"
			s.reply(s.sentTo("primary"), advice)
			s.core.losses.doubt = rareLoss // So no copy is sent early.
			s.call(1)
			if first := s.sentTo("forwarder"); acknowledges {
				s.park(first, wire.Forwarding)
				s.pass(s.core.Deadline().Sub(s.at))
				s.sentTo("forwarder") // It may only wait for the primary.
			}
			asked := map[ids.Address]bool{"forwarder": true}
			for len(asked) < 4 {
				s.pass(ms)
				for _, send := range s.take() {
					if send.Requests[0].Mode != wire.Forward || asked[send.To] {
						t.Fatalf("sent %+v after asking %v", send, asked)
					}
					asked[send.To] = true
				}
			}
		})
	}
}
