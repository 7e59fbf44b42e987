package main

import "time"

// In these scripts a store has gone back or been replaced, and little shows it.

// A server is down from the moment of the copies on, and is the only one to keep its file.
func staleServerVouches(c *cluster) {
	c.kill(c.servers[0])
	old := each(c.members, c.copyDisk)
	c.confirmLasting()
	c.powerOff(c.nodes()...)
	c.wipeServers(c.servers[1:]...)
	c.expectHaltOn(old)
}

// Most servers' files are later than the copies, and yet lack the commands.
func laterMarksVouch(c *cluster) {
	old := each(c.members, c.copyDisk)
	sleep(3)
	ignorant := c.servers[:len(c.servers)/2+1]
	c.kill(ignorant...)
	c.confirmLasting()
	c.powerOff(c.nodes()...)
	c.expectHaltOn(old, ignorant...)
}

func powerFailsAtAnAdvance(c *cluster) { c.losePowerAt(c.leap(kept)) }

// Slow syncs make the servers' files trail, unless the command waits for them.
func powerFailsAtACreation(c *cluster) {
	c.slowDisks(100*time.Millisecond, c.servers...)
	c.losePowerAt(create(kept+keptSize-1, firstYard))
}

func (c *cluster) losePowerAt(order command) {
	old := each(c.members, c.snapshotDisk)
	c.insist(order)
	c.powerOff(c.nodes()...)
	c.expectHaltOn(old)
}

// The operator restores at the same addresses while the members' volumes are away. After a power cut those are mounted again.
func replacedVolumesReturn(c *cluster) {
	c.insist(words("backup %s", backupFile))
	c.kill(c.nodes()...)
	old := each(c.members, c.snapshotDisk)
	c.restoreBackup("none", c.members...)
	c.confirmLasting()
	c.powerOff(c.nodes()...)
	c.expectHaltOn(old)
}

// expectHaltOn starts a stopped cluster on old disks, and in the end on its present ones, so nothing may be lost.
// Any early servers start well before the rest.
func (c *cluster) expectHaltOn(old []image, early ...*machine) {
	present := each(c.members, c.snapshotDisk)
	c.putDisks(old)
	wentBack := c.now()
	if len(early) > 0 {
		c.boot(early...)
		c.boot(c.members...)
		sleep(8)
	}
	c.boot(c.nodes()...)
	c.expectHalt(serverRemembers, wentBack)
	c.kill(c.members...)
	c.putDisks(present)
	c.boot(c.members...)
	hold()
}

func predecessorIsBarelyReached(c *cluster) {
	c.cut(c.spares, c.members[1:])
	predecessorReturns(c)
}
