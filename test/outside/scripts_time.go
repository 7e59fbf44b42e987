package main

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// These scripts are about how far timestamps stray from real time, and about clocks that race.

// within says that no tenant may be further from real time than some limit, during some steps and for 2 s afterwards.
func (c *cluster) within(promise string, most time.Duration, steps func()) {
	from := c.now()
	defer func() { c.leads = append(c.leads, lead{promise, span{from, c.now()}, most}) }()
	steps()
	sleep(2)
}

// awaitRealTime, as a script's first step, waits out the 7.5 s by which `tso init` may put groups ahead.
func awaitRealTime() { sleep(5) }

// Each change is of the busy tenant, or brings a tenant to its group, so that even a short jump meets calls.
func plannedChanges(c *cluster) {
	awaitRealTime()
	c.within(plannedShift, 50*time.Millisecond, func() {
		home := func() uint64 { return c.look().groups[busyTenant].ID }
		step := func(order command) { c.insist(order); sleep(0.3 * c.random.Float64()) }
		for round := range uint64(4) {
			step(move(busyTenant, 20+round))
			step(split(busyTenant, home()))
			step(merge(busyTenant, home(), 30+round))
			step(merge(2+round, c.look().groups[2+round].ID, home()))
			step(words("group handover %d --to %s", home(), c.group(busyTenant)[1].address))
			step(remove(scratch))
			step(create(scratch, home()))
		}
		drained := c.primary()
		step(words("server drain %s", drained.address))
		step(words("server undrain %s", drained.address))
		leaving := c.primary()
		c.terminate(leaving)
		c.boot(leaving)
		sleep(3) // The balancer hands groups back.
	})
}

func leads(c *cluster) {
	shared := c.keepNeighbours()
	awaitRealTime()
	c.within(leadIsBounded, 300*time.Millisecond, c.takeGreedily)
	c.within(leadIsBounded, 3*time.Second, func() {
		neighbour := uint64(busyTenant + c.groups)
		c.push(neighbour)
		c.insist(c.leap(neighbour))
		sleep(2)
	})
	c.insist(words("group unpin %d", shared))
	failOver := func() {
		p := c.primary()
		c.kill(p)
		until(promisedWait, func() bool { return c.primary() != p })
		c.boot(p)
	}
	c.within(leadIsBounded, 3*time.Second, func() { c.kill(c.primary()); sleep(3) })
	c.boot(c.servers...)
	c.within(leadIsBounded, 5*time.Second, func() {
		for range 6 {
			failOver()
		}
	})
}

// keepNeighbours pins the busy tenant's group, which the balancer would split within seconds, and returns its ID. It brings back
// any of the tenant's first neighbours that the balancer has already parted from it.
func (c *cluster) keepNeighbours() uint64 {
	const first = busyTenant // At first tenant t is in group t.
	c.insist(words("group pin %d", first))
	groups := c.look().groups
	for i := range tenantsPerGroup {
		if tenant := uint64(busyTenant + i*c.groups); groups[tenant].ID != first {
			c.insist(move(tenant, first).makes(tenant, "group", anything)) // It may go again once the pin is off.
		}
	}
	return first
}

// takeGreedily has the busy tenant's neighbours take all that they can for 4 s. Their calls are not recorded.
func (c *cluster) takeGreedily() {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
	defer cancel()
	l := load{loadConfig: loadConfig{Store: strings.Split(addresses(c.members), ","), Certificates: c.certificates(nil)}}
	ask := l.goClient(ctx)
	var taking sync.WaitGroup
	var taken atomic.Uint64
	neighbours := c.look().groups[busyTenant].Tenants[1:]
	require(len(neighbours) >= tenantsPerGroup-1, "the busy tenant has only the neighbours %v", neighbours)
	for _, tenant := range neighbours {
		for range 4 {
			taking.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
					one := call{Tenant: tenant, Count: 1 << 16}
					ask(ctx, &one)
					if one.Outcome == issued {
						taken.Add(one.Count)
					}
				}
			})
		}
	}
	taking.Wait()
	c.logf("greedy tenants took %d million values", taken.Load()/1e6)
	require(taken.Load() > 0, "the greedy tenants were not served")
}

func fastClocksOfOne(c *cluster) {
	c.jump(time.Hour, c.store()[0], c.primary(), c.clients[0])
	sleep(4)
	fast := []*machine{c.store()[0], c.primary()}
	c.setRate(10, fast...)
	hold()
	c.setRate(1, fast...)
}

// The store thinks that the lease is over long before the primary does.
func fastClocksOfTheStore(c *cluster) {
	c.clocksWrong = c.now()
	c.strand(c.primary(), c.clients[0])
	c.jump(time.Hour, c.members...)
	sleep(3)
	c.heal()
	sleep(4)
	p := c.primary()
	c.setRate(10, c.members...)
	c.strand(p, c.clients[0])
	sleep(4)
	c.setRate(1, c.members...)
	hold()
}

func neededClockDrifts(c *cluster) {
	store := c.store()
	c.kill(store[c.majority():]...)
	for _, rate := range []float64{0.1, 10} {
		c.setRate(rate, store[1])
		hold()
	}
	c.setRate(1, store[1])
}

// Nothing waives the promises about real time, so a timestamp that follows any of these jumps breaks them.
func wrongTimeSource(c *cluster) {
	jump := func(by time.Duration, seconds float64, machines ...*machine) {
		c.setWall(by, machines...)
		sleep(seconds)
		c.setWall(0, machines...)
		sleep(2)
	}
	awaitRealTime()
	jump(time.Hour, 5, c.members[1:]...)
	jump(time.Hour, 5, c.members...)
	jump(time.Hour, 1, c.nodes()...)
	jump(365*24*time.Hour, 5, c.nodes()...)

	c.setWall(time.Hour, c.members[1:]...)
	sleep(2)
	c.restart(c.members[0])
	sleep(4)
	jump(time.Hour, 1, c.nodes()...)
}
