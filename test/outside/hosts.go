package main

import (
	"os"
	"syscall"
)

// A host has a network namespace, clocks and a disk of its own.
type host struct {
	hostName string
	dials    *dials
	process  *process // A member, a server, or a client machine's load.
}

// giveHost moves a machine's address to a new host, with right clocks and an empty disk.
func (c *cluster) giveHost(m *machine, name string) {
	m.other, m.host = m.host, host{hostName: name, dials: newDials("/run/dials-"+name, c.wallAtZero)}
	check(os.MkdirAll(m.disk(), 0o700))
	check(syscall.Mount(name, m.disk(), "tmpfs", 0, "size=128m"))
	wire(m)
}

// swapHosts delivers each machine's packets to its other host. Both can always send.
func (c *cluster) swapHosts(machines ...*machine) {
	for _, m := range machines {
		m.host, m.other = m.other, m.host
		run("", "ip", "route", "replace", m.ip+"/32", "dev", m.hostName)
		c.logf("the address of %s goes to host %s", m.name, m.hostName)
	}
}

// snapshot, once in a run, keeps some members' memory, disks and clocks as they are. The harness cannot copy a process,
// so the frozen original is the snapshot, and the member restarts on a second host, from a copy of its disk. Waking
// gives the address back to the original, and leaves the second host as it is. Unless wall clocks are put right,
// they go on from the snapshot.
func (c *cluster) snapshot(machines ...*machine) (wake func(putClocksRight bool)) {
	thaw, taken := c.freeze(machines...), now()
	for _, m := range machines {
		files := c.copyDisk(m)
		c.giveHost(m, m.name+"b")
		writeDisk(m, files)
	}
	c.note("took a snapshot of", machines, func(m *machine) { m.stopped, m.paused = true, false })
	c.boot(machines...)
	return func(putClocksRight bool) {
		c.note("resume the snapshot of", machines, func(m *machine) { m.stopped, m.off, m.paused, m.forgot = false, false, true, true })
		c.swapHosts(machines...)
		c.applyRules()
		if putClocksRight {
			c.setWall(now()-taken, machines...) // The thaw takes as much off again.
		}
		thaw()
	}
}
