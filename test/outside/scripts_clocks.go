package main

import (
	"slices"
	"time"
)

// In these scripts clocks freeze, crawl or are set wrong.

func freezePrimary(c *cluster) {
	for range 2 {
		p := c.primary()
		thaw := c.freeze(p)
		c.strand(p, c.clients[0])
		sleep(5)
		thaw()
		sleep(3)
		c.heal()
		sleep(3)
		c.awaitFullLease()
	}
}

// One hypervisor pauses both. Their network returns at once the first time, and a second later the second time.
func freezeBoth(c *cluster) {
	for _, networkLags := range []bool{false, true} {
		pair := []*machine{c.primary(), c.clients[0]}
		thaw := c.freeze(pair...)
		reconnect := c.isolate(pair...)
		sleep(5)
		if !networkLags {
			reconnect()
		}
		thaw()
		sleep(1)
		c.heal()
		sleep(3)
		c.awaitFullLease()
	}
}

func freezeMembers(c *cluster) {
	thaw := c.freeze(c.store()[0])
	c.powerOff(c.primary())
	sleep(6)
	thaw()
	sleep(5)
	c.clocksWrong = c.now()
	thaw = c.freeze(c.members...)
	sleep(6)
	thaw()
	hold()
}

func slowClocks(clientToo bool) func(*cluster) {
	return func(c *cluster) {
		c.clocksFroze = true
		slow := []*machine{c.primary()}
		if clientToo {
			slow = append(slow, c.clients[0])
		}
		c.setRate(0.1, slow...)
		c.strand(slow[0], c.clients[0])
		hold()
		c.setRate(1, slow...)
	}
}

func oneClockWrong(c *cluster) {
	wrong := []*machine{c.store()[0], c.primary()}
	c.setWall(time.Hour, wrong...)
	sleep(3)
	c.restart(c.primary())
	sleep(3)
	c.blackout(c.nodes()...)
	sleep(8)
	c.setWall(-time.Hour, wrong...)
	sleep(3)
	c.blackout(append(wrong[:1:1], append(except(c.members, wrong...)[:c.majority()-1], c.servers...)...)...)
	hold()
}

// The stale members last read the others' clocks before the jump. With their own, those readings would outvote the truth.
func staleClocks(c *cluster) {
	stale, reverted, further := c.oldDiskParty(c.store())
	disk := c.copyDisk(reverted)
	sleep(1.5) // So that the stale members have the later log, and lead the restart.
	reconnect := c.isolate(stale...)
	c.clocksWrong = c.now()
	c.setWall(time.Minute, except(c.nodes(), stale...)...)
	sleep(0.3 + 0.4*c.random.Float64()) // Timestamps follow the clocks.
	c.powerOff(except(c.nodes(), stale...)...)
	c.wipeServers(c.servers...)
	c.putDisk(reverted, disk)
	c.setWall(-24*time.Hour, stale[0])
	c.setWall(time.Minute, stale[1:]...)
	c.boot(slices.Concat([]*machine{reverted}, further, c.servers)...)
	reconnect()
	hold()
	c.setWall(time.Minute, c.nodes()...)
}

// The stale members sleep while the store goes on. They wake, with only their old readings of the others' clocks, into
// a restart that an old disk began while the absent members could still be heard.
func frozenReadings(c *cluster) {
	store := c.store()
	stale, reverted, further := c.oldDiskParty(store)
	absent := except(except(store, reverted), slices.Concat(stale, further)...)
	disk := c.copyDisk(reverted)
	sleep(1.5)
	reconnect := c.isolate(stale...)
	thaw := c.freeze(stale...)
	sleep(16)
	c.powerOff(append([]*machine{reverted}, c.servers...)...)
	c.wipeServers(c.servers...)
	c.putDisk(reverted, disk)
	c.slowDisks(time.Hour, absent...)
	c.boot(reverted)
	sleep(2.4)
	c.powerOff(absent...)
	sleep(1.6)
	hearServers := c.cut(stale, c.servers)
	reconnect()
	thaw()
	c.boot(c.servers...)
	sleep(4)
	hearServers()
	hold()
}

func allClocksBack(c *cluster) {
	c.push(busyTenant)
	c.powerOff(c.nodes()...)
	c.clocksWrong = c.now()
	c.setWall(-time.Hour, c.nodes()...)
	c.boot(c.nodes()...)
	hold()
}

func clockDoubt(c *cluster) {
	server := c.primary()
	c.setWall(time.Minute, c.members[0])
	c.blackout(append(slices.Clone(c.members[:c.majority()]), server)...)
	hold()
	c.setWall(0, c.members[0])
}
