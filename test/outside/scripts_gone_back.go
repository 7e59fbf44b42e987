package main

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

// In these scripts members go back to earlier disks or memories, or lose them.

func everyCall(*call) bool { return true }

// confirmLasting confirms commands whose loss the judge would see, and gives the servers time to remember them.
func (c *cluster) confirmLasting() {
	for _, order := range []command{create(kept+keptSize-1, firstYard), remove(kept + 1), move(kept+2, 20), c.leap(kept + 4)} {
		c.insist(order)
	}
	sleep(1)
}

// resumeStore lets the store go on for a while, and then puts every member back to a snapshot from before. It returns
// that moment. Nothing can tell such a store from a right one until a server has reached it, so the servers
// get a second's start on the clients and the operator.
func (c *cluster) resumeStore(putClocksRight bool, meanwhile func()) (wentBack time.Duration) {
	wake := c.snapshot(c.members...)
	require(len(c.await(30*time.Second, c.nodes()...)) == 0, "the store did not go on after its snapshot")
	sleep(8) // Longer than the margin by which a restart skips ahead.
	meanwhile()
	c.powerOff(c.members...)
	admit := c.cut(c.members, append([]*machine{c.desk}, c.clients...))
	wentBack = c.now()
	if !putClocksRight {
		c.clocksWrong = wentBack
	}
	wake(putClocksRight)
	sleep(1)
	admit()
	return wentBack
}

// expectHalt watches a store that must have served nobody since some time, and must say for whom it waits.
func (c *cluster) expectHalt(promise string, since time.Duration) (witnesses []string) {
	sleep(7)
	witnesses = slices.Collect(maps.Keys(c.status().Store.Witnesses))
	c.expect(promise, len(witnesses) > 0, "the status names no witness")
	c.bans = append(c.bans, ban{promise, span{since, c.now()}, everyCall})
	return witnesses
}

// In the end the disks that did not go back are started, so nothing may be lost.
func storeResumes(c *cluster) {
	c.expectHalt(haltsGoneBack, c.resumeStore(true, c.confirmLasting))
	c.kill(c.members...)
	c.swapHosts(c.members...)
	c.boot(c.members...)
	hold()
}

// Only ceilings are lost, so the store need not wait. But it must go on above them, though its clocks are behind.
func storeResumesBehind(c *cluster) {
	c.resumeStore(false, func() {})
	sleep(2)
	c.overrule(slices.Collect(maps.Keys(c.status().Store.Witnesses)))
}

// The operator accepts the loss of a pin.
func storeResumesAndIsOverruled(c *cluster) {
	c.overrule(c.expectHalt(haltsGoneBack, c.resumeStore(false, func() { c.insist(words("group pin 30")); sleep(1) })))
}

func (c *cluster) overrule(witnesses []string) {
	if len(witnesses) > 0 {
		c.try(words("member overrule %s", strings.Join(witnesses, " ")))
	}
	c.note("the operator has vouched for", c.members, func(m *machine) { m.forgot = false })
	c.expect(waitsEnd, len(c.await(promisedWait, c.members...)) == 0, "the store still waits, 10 s after its witnesses were overruled")
	hold()
}

// All that still believe in the old leader wake on one side of a cut. Then a member that knows better joins them.
func leaderResumes(c *cluster) {
	store, primary := c.store(), c.primary()
	leader, sleepers := store[0], append(slices.Clone(store[c.majority():]), primary)
	reconnect := c.isolate(sleepers...)
	thaw, frozen := c.freeze(sleepers...), now()
	wake := c.snapshot(leader)
	sleep(9)
	c.confirmLasting()
	c.powerOff(leader)
	believers := append([]*machine{leader, c.clients[0]}, sleepers...)
	c.cut(believers, except(except(c.all, believers...), store[1]))
	join := c.cut(believers, store[1:2])
	reconnect()
	wake(true)
	c.setWall(now()-frozen, sleepers...) // The thaw takes as much off again.
	thaw()
	sleep(3)
	join()
	sleep(4)
	c.heal()
	hold()
	c.restart(leader)
}

func leaderIsDoubled(c *cluster) {
	doubled := c.store()[0]
	wake := c.snapshot(doubled)
	c.await(30*time.Second, doubled)
	wake(true)
	for turn := range 12 {
		sleep(0.1 + 2*c.random.Float64())
		c.swapHosts(doubled)
		if turn%4 == 1 {
			c.restart(c.primary())
		}
	}
	doubled.other.process.end(syscall.SIGKILL)
	c.restart(doubled)
}

// A lone witness starts before the other servers, which could know no better than to serve.
func allDisksOld(oneWitness bool) func(*cluster) {
	return func(c *cluster) {
		save := c.copyDisk
		if oneWitness { // Copies would wait for most servers, with or without that witness.
			save = c.snapshotDisk
		}
		old := each(c.members, save)
		c.confirmLasting()
		c.powerOff(c.nodes()...)
		present := each(c.members, save)
		c.putDisks(old)
		wentBack := c.now()
		if oneWitness {
			c.wipeServers(c.servers[1:]...)
			c.boot(append(c.servers[:1:1], c.members...)...)
			sleep(2)
		}
		c.boot(c.nodes()...)
		c.expectHalt(serverRemembers, wentBack)
		c.kill(c.members...)
		c.putDisks(present)
		c.boot(c.members...)
		hold()
	}
}

// Only one member's disk has the last commands, and it starts after the others have held an election. In the end they get their old
// disks again, which have held none. So the store goes on from that member's log, and nothing may be lost.
func oneDiskIsNotOld(c *cluster) {
	good, others := c.members[:1], c.members[1:]
	old := each(others, c.snapshotDisk)
	goBack := func() {
		for i, m := range others {
			c.putDisk(m, old[i])
		}
	}
	c.confirmLasting()
	c.powerOff(c.nodes()...)
	goBack()
	admit := c.cut(c.members, append([]*machine{c.desk}, c.clients...))
	wentBack := c.now()
	c.boot(others...)
	sleep(6)
	c.boot(good...)
	sleep(3)
	admit()
	c.expectHalt(haltsGoneBack, wentBack)
	c.kill(c.members...)
	goBack()
	c.boot(c.nodes()...)
	hold()
}

func (c *cluster) putDisks(disks []image) {
	for i, m := range c.members {
		c.putDisk(m, disks[i])
	}
}

// Every server has the same trouble at once, so that none can cover for another.
func serverFilesFail(c *cluster) {
	old := each(c.servers, c.copyDisk)
	for _, kind := range []string{"missing", "damaged", "old", "on a full disk", "on a hung disk"} {
		c.kill(c.servers...)
		c.mendDisks(c.servers...)
		switch kind {
		case "on a full disk":
			c.wipeServers(c.servers...)
			c.fillDisks(c.servers...)
		case "on a hung disk":
			c.slowDisks(time.Hour, c.servers...)
		default:
			for i, m := range c.servers {
				writeDisk(m, map[string]image{"damaged": c.damaged(m), "old": old[i]}[kind])
			}
		}
		c.boot(c.servers...)
		unready := c.await(promisedWait, c.servers...)
		c.expect(fileIsOptional, len(unready) == 0, "%v are not ready, with files that are %s", names(unready), kind)
		sleep(3)
	}
	serverDies(c)
}

// standIn follows recovery.md for a member whose disk is gone, when that leaves only half of the seats with a disk.
func (c *cluster) standIn(lost *machine) {
	c.putDisk(lost, nil)
	c.boot(lost)
	sleep(4)
	c.try(words("member overrule %s", lost.address))
	c.expect(waitsEnd, len(c.await(promisedWait, lost)) == 0, "%s is not ready, 10 s after it was overruled", lost.name)
}

func halfOfTheDisksLost(c *cluster) {
	lost := c.store()[:len(c.members)/2]
	c.confirmLasting()
	c.blackout(except(c.nodes(), lost...)...)
	for _, m := range lost[1:] {
		c.putDisk(m, nil)
		c.boot(m)
	}
	c.standIn(lost[0])
	hold()
}
