package cluster

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// Supervise restarts each process, after delay, whenever it exits, and describes each exit and restart to report.
// It returns when ctx ends.
func (c *Cluster) Supervise(ctx context.Context, delay time.Duration, report func(event string)) {
	var supervisors sync.WaitGroup
	for _, p := range c.Processes() {
		supervisors.Go(func() { p.supervise(ctx, delay, report) })
	}
	supervisors.Wait()
}

func (p *Process) supervise(ctx context.Context, delay time.Duration, report func(event string)) {
	for {
		p.Wait(ctx)
		if ctx.Err() != nil {
			return
		}
		report(fmt.Sprintf("%v is down; starting it again in %v.", p, delay))
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		if err := p.Start(); err != nil {
			report(err.Error())
		} else {
			report(fmt.Sprintf("%v is back, with PID %d.", p, p.PID()))
		}
	}
}
