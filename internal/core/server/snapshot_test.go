package server

import (
	"math/rand/v2"
	"testing"

	"github.com/ledgerline/tso/internal/core/wire"
)

// snapshot returns a server, and the same server restored from a snapshot. They have the same memory,
// since a core is deterministic, but the kernel has given the second one new random numbers.
func snapshot(t *testing.T) (original, restored *fixture) {
	original, restored = begin(t), begin(t)
	*restored.config.Rand = *rand.New(rand.NewPCG(3, 4))
	return original, restored
}

func TestRestoredStandbyPassesOnNoRecordedReply(t *testing.T) {
	original, restored := snapshot(t)
	request := original.overdue(2)
	original.ask(request)
	recorded := original.forwarded()
	original.reply("other", recorded, values(1))
	original.expect(wire.Issued)

	restored.ask(request)
	restored.reply("other", recorded, values(1))
	restored.expect(0)
}

func TestRestoredPrimaryConfirmsNothingOnRecordedGrants(t *testing.T) {
	original, restored := snapshot(t)
	for _, s := range []*fixture{original, restored} {
		s.ask(wire.Request{Tenant: 1})
		s.pass(s.interval())
	}
	original.grant(members...)
	original.expect(wire.Issued)

	restored.Outbox.Messages = original.Outbox.Messages // So that the grants are for the original's round.
	restored.grant(members...)
	restored.expect(0)
}
