package sim

import (
	"math/rand/v2"
	"time"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// upgrade is a seeded run's part in a rolling upgrade.
type upgrade struct {
	from version.Cluster // See Setup.Version.
	// finalizedAfter, unless zero, is how long into the fault phase the operator begins to finalize.
	finalizedAfter time.Duration
}

// drawUpgrade leaves a quarter of the seeds at the last release's version, and finalizes half of those amid the faults.
func drawUpgrade(seed uint64) (u upgrade) {
	r := rand.New(rand.NewPCG(seed, 5))
	if r.IntN(4) == 0 {
		u.from = version.Newest - 1
		u.finalizedAfter = time.Duration(r.IntN(2)) * time.Duration(r.Int64N(int64(4*time.Second)))
	}
	return u
}

// finalize lets the members say what they can run, and repeats the command until it has worked or the phase has ended.
func (r *SeededRun) finalize() {
	r.Setup.Version = 0
	if r.Catalog().Version < version.Newest {
		r.Submit(catalog.Operation{Kind: catalog.Finalize}, func(catalog.Outcome) {})
		r.later(RepeatInterval, r.finalize)
	}
}

// capVersion makes a heartbeat say that its sender can run no version above the Setup's.
func (p *Member) capVersion(message *msg.Message) *msg.Message {
	newest := p.machine.World.Setup.Version
	if newest == 0 || message.Heartbeat == nil {
		return message
	}
	capped := *message
	capped.Heartbeat = new(*message.Heartbeat)
	capped.Heartbeat.Build.Newest = newest
	return &capped
}
