package scene

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// Say gives a process one message from a server, as the thief of that server's key can.
func Say(w *sim.World, from, to *sim.Machine, message *msg.Message) {
	to.Perform(func(now clock.Instant) { to.Process.(sim.Core).Step(now, from.Address, message) })
}
