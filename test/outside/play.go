package main

import (
	"fmt"
	"runtime/debug"
	"slices"
	"syscall"
	"time"
)

// play runs the episode from the cluster's first start to the end of the load. If a step fails that the episode
// depends on, play says why; what was recorded until then is still judged.
func (c *cluster) play() (failure string) {
	defer func() {
		if why := recover(); why != nil {
			failure = fmt.Sprint(why)
			c.logf("the episode failed: %v\n%s", why, debug.Stack())
		}
		if c.loads > 0 {
			c.resume(c.clients...)
			c.stopLoad(syscall.SIGTERM)
			c.readCalls()
			c.readBalancersTransfers()
		}
	}()
	c.boot(c.nodes()...)
	unready := c.await(30*time.Second, c.nodes()...)
	require(len(unready) == 0, "the cluster did not form: %v are not ready", names(unready))
	c.initialize()
	c.vacateSeat()
	c.foundEast()
	c.startLoad()
	go c.takeSamples()
	if !c.noOperator {
		c.startOperator()
	}
	time.Sleep(3 * time.Second)
	if slices.ContainsFunc(c.servers, c.forwards) {
		c.expect(forwarded, true, "")
	}
	c.awaitFullLease()
	c.script(c)
	c.mend()
	c.stopOperator()
	time.Sleep(time.Second)
	c.look()
	return ""
}

// vacateSeat removes the last member if the shape has three or five, which can form no store by themselves.
func (c *cluster) vacateSeat() {
	for _, m := range c.members[c.Members:] {
		m.process.doomed.Store(true)
		c.addOrRemove(m, "", func() {})
		c.kill(m)
	}
}

// awaitFullLease waits out the 10 s after a start or a failure in which `--lease 3s` gives only 1 s.
func (c *cluster) awaitFullLease() {
	if c.Lease {
		time.Sleep(9 * time.Second)
	}
}

// mend ends every fault but wrong wall clocks, and expects the cluster to recover by itself.
func (c *cluster) mend() {
	c.heal()
	c.mendDisks(c.nodes()...)
	c.resume(c.all...)
	running := those(slices.Concat(c.nodes(), c.eastNodes()), func(m *machine) bool { return !m.retired })
	c.boot(running...)
	unready := c.await(30*time.Second, running...)
	c.expect(noCrash, len(unready) == 0, "%v were not ready 30 s after the last fault: %q", names(unready), each(unready, c.whyUnready))
	for _, m := range those(unready, func(m *machine) bool { return m.forgot }) {
		c.expect(catchesUp, false, "%s did not catch up", m.name)
	}
	whole := until(30*time.Second, func() bool {
		s := c.takeSample()
		for _, g := range s.groups {
			if g.Primary == "" || len(g.Members) != 3 {
				return false
			}
		}
		return s.groups != nil
	})
	c.expect(threeServers, whole, "30 s after the last fault, not every group has a primary and two standbys")
}
