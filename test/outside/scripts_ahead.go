package main

import (
	"slices"
	"sync"
	"time"
)

// A successor starts at once, and just above what the members know that the old primary took. A mistake in that shows only
// in a group that is ahead of real time, and has taken over 65,536 values since it got there. These scripts arrange both.

// runAhead puts the groups of the tenants that take large ranges ahead of real time, and lets them take some.
// It returns the busy tenant's primary, which then leads at least two of those groups.
func (c *cluster) runAhead() *machine {
	p := c.primary()
	c.try(words("group handover %d --to %s", c.latest().groups[busyTenant+1].ID, p.address))
	c.look()
	var pushing sync.WaitGroup
	for tenant := range uint64(probed) {
		pushing.Go(func() { c.push(1 + tenant) })
	}
	pushing.Wait()
	sleep(0.1 + 0.2*c.random.Float64())
	return p
}

// outlast waits until a primary has been replaced, and its successor has served for a moment.
func (c *cluster) outlast(p *machine) {
	until(promisedWait+time.Second, func() bool { return c.primary() != p })
	sleep(0.3)
}

// recuperate gives a cluster whose faults have ended a moment of health.
func (c *cluster) recuperate() {
	c.await(promisedWait, c.nodes()...)
	sleep(0.5)
}

func failoversAhead(c *cluster) {
	for _, f := range faults {
		p := c.runAhead()
		end := f.begin(c, []*machine{p})
		c.outlast(p)
		end()
		c.recuperate()
	}
}

// Only a bare majority hears the primary's last renewals. Some of those members forget them, or die, as the primary stalls.
// In the last round all do, in turn, so that the store goes on with a majority in which nobody knows. Meanwhile the other servers
// stall too, which puts off the failover, and the clocks go back, which keeps the lead.
func witnessesForget(c *cluster) {
	for _, forget := range []func(knowing []*machine){
		func(knowing []*machine) { c.restart(knowing[0]) },
		func(knowing []*machine) { c.powerOff(knowing[:c.minority()]...) },
		func(knowing []*machine) { c.kill(knowing[0]); c.putDisk(knowing[0], nil); c.boot(knowing[0]) },
		func(knowing []*machine) { c.restart(knowing...) },
		func(knowing []*machine) {
			others := those(c.servers, func(m *machine) bool { return !m.paused })
			c.pause(others...)
			c.clocksWrong = c.now()
			c.setWall(-time.Minute, c.nodes()...)
			for _, m := range knowing[c.minority():] {
				c.restart(m)
				c.await(promisedWait, m)
			}
			c.kill(knowing[:c.minority()]...)
			c.resume(others...)
		},
	} {
		store, p := c.store(), c.runAhead()
		c.cut([]*machine{p}, store[:c.minority()]) // The leader is among those that do not know.
		sleep(0.1)
		c.pause(p)
		forget(store[c.minority():])
		c.outlast(p)
		c.resume(p)
		sleep(0.3)
		c.heal()
		c.boot(c.members...)
		c.recuperate()
		sleep(1)
	}
}

func gatherersFail(c *cluster) {
	gathered := func(m *machine) float64 { return c.metric("tso_store_gathered_rounds_total", m) }
	for _, f := range faults {
		before := each(c.members, gathered)
		p := c.runAhead()
		gains := each(c.members, func(m *machine) float64 { return gathered(m) - before[slices.Index(c.members, m)] })
		c.logf("the members have just gathered %v rounds", gains)
		require(slices.Max(gains) > 0, "no member gathers rounds")
		gatherer := c.members[slices.Index(gains, slices.Max(gains))]
		end := f.begin(c, []*machine{p, gatherer})
		c.outlast(p)
		end()
		c.recuperate()
	}
	for _, f := range faults[:3] {
		p := c.runAhead()
		end := f.begin(c, those(c.zone(p), (*machine).isServer))
		c.outlast(p)
		end()
		c.recuperate()
	}
}

// The slow primary is alive, and has rounds under way, when its successor starts.
func linkSlows(c *cluster) {
	sleep(5)
	p := c.runAhead()
	c.delay([]string{"from " + p.ip}, func([]byte) time.Duration { return 80 * time.Millisecond }, false)
	for range 8 {
		sleep(1)
		if !c.Lease { // Which turns the rule off.
			c.expect(slowIsReplaced, c.primary() != p, "%s leads the busy group, though its packets take 80 ms", p.name)
		}
	}
}

func failoversInRealTime(c *cluster) {
	awaitRealTime()
	c.within(failoverShift, 50*time.Millisecond, func() {
		for _, f := range faults {
			p := c.primary()
			end := f.begin(c, []*machine{p})
			c.outlast(p)
			end()
			c.recuperate()
		}
	})
}
