package main

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// throttle stops a machine for 70 ms in every 100, as a spent CPU quota does, until it is cured.
func (c *cluster) throttle(m *machine) (cure func()) {
	var cured atomic.Bool
	var stalling sync.WaitGroup
	stalling.Go(func() {
		for !cured.Load() {
			c.pause(m)
			sleep(0.07)
			c.resume(m)
			sleep(0.03)
		}
	})
	return func() {
		cured.Store(true)
		stalling.Wait()
	}
}

func serverIsThrottled(c *cluster) {
	sleep(5)
	p := c.runAhead()
	defer c.throttle(p)()
	sleep(4)     // The busiest server is first left to the balancer.
	if c.Lease { // Which turns the rule off.
		return
	}
	for range 8 {
		sleep(1)
		c.expect(sickIsReplaced, c.primary() != p, "%s leads the busy group, though it keeps stalling", p.name)
	}
	c.expect(sickIsReplaced, bytes.Contains(c.status().Problems, []byte("Sick: server "+p.address)), "the status does not name %s", p.name)
}

func membersAreThrottled(c *cluster) {
	for place := range 2 { // The leader comes first.
		cure := c.throttle(c.store()[place])
		sleep(3)
		p := c.primary()
		c.kill(p)
		c.outlast(p)
		cure()
		c.boot(p)
		c.recuperate()
	}
}
