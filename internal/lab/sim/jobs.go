package sim

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A member applies slow entries outside its events. Here such a job ends at the member's first tick after Machine.JobTime.

func (w *World) isSlow(c *catalog.Catalog, command *catalog.Command) bool {
	return c.IsSlowToApply(command) || w.Setup.SlowCommands && command.Submit != nil
}

func (p *Member) takeJob() {
	if job := p.TakeJob(); job != nil {
		p.job, p.jobDue = job, p.machine.World.now+p.machine.JobTime
	}
}

func (p *Member) finishJob(now clock.Instant) {
	if job := p.job; job != nil && p.machine.World.now >= p.jobDue {
		p.job = nil
		job.Run()
		p.FinishJob(now, job)
	}
}
