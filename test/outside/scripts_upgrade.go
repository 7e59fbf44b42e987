package main

import (
	"slices"
	"time"
)

// These scripts begin with a released build. Its agents run on to the end, and stand for its Go clients too.

func (c *cluster) install(older bool, machines ...*machine) {
	c.note(map[bool]string{true: "install the older build on", false: "install the newer build on"}[older], machines, func(m *machine) { m.older = older })
}

// roll follows operations.md: the members with the leader last, and then the servers.
func (c *cluster) roll(older bool) {
	store := c.store()
	for _, m := range slices.Concat(store[1:], store[:1], c.servers) {
		c.terminate(m)
		c.install(older, m)
		c.boot(m)
		c.expect(upgrades, len(c.await(30*time.Second, m)) == 0, "%s was not ready after its restart", m.name)
		sleep(map[bool]float64{true: 0.5, false: 2}[m.isMember()])
	}
}

// lowestServed is the cluster version below which the newer build does not serve.
const lowestServed = 5

// stopAllAndUpgrade is operations.md's way for a cluster below that version, which cannot roll to the newer build, or go back.
func stopAllAndUpgrade(c *cluster) {
	c.install(false, append(c.nodes(), c.desk)...)
	c.blackout(c.nodes()...)
	unready := c.await(30*time.Second, c.nodes()...)
	c.expect(upgrades, len(unready) == 0, "%v were not ready after the blackout", names(unready))
	c.expect(upgrades, c.status().Store.Version == lowestServed, "the cluster does not serve at version %d", lowestServed)
}

// rollBothWays ends with the newer build everywhere.
func rollBothWays(c *cluster) {
	before := c.status().Store.Version
	c.roll(false)
	c.install(false, c.desk)
	c.roll(true)
	c.expect(upgrades, c.status().Store.Version == before, "the cluster's version changed before it was finalized")
	c.roll(false)
}

func rollAndFinalize(c *cluster) {
	if c.status().Store.Version < lowestServed {
		stopAllAndUpgrade(c)
	} else {
		rollBothWays(c)
	}
	before := c.status().Store.Version
	c.expect(upgrades, c.try(words("upgrade finalize --timeout 40s")), "the upgrade could not be finalized")
	c.expect(upgrades, c.status().Store.Version > before, "the cluster's version is still %d", before)
	sleep(2)

	straggler := c.primary()
	c.kill(straggler)
	c.install(true, straggler)
	reconnect := c.isolate(straggler)
	c.boot(straggler)
	straggler.process.doomed.Store(true)
	c.note("expect the end of", []*machine{straggler}, func(m *machine) { m.stopped = true })
	reconnect()
	select {
	case <-straggler.process.ended:
	case <-time.After(promisedWait):
		c.expect(upgrades, false, "%s still runs the older build, 10 s after it started in a finalized cluster", straggler.name)
	}
	c.kill(straggler)
	c.install(false, straggler)
	c.blackout(c.nodes()...)
	hold()
}

func openOlderFiles(c *cluster) {
	sleep(4)
	c.stopOperator()
	c.confirmLasting()
	c.insist(words("backup %s", backupFile))
	c.install(false, append(c.nodes(), c.desk)...)
	c.blackout(c.nodes()...)
	hold()
	c.kill(c.nodes()...)
	c.restoreBackup("none", c.members...)
	c.startOperator()
	sleep(4)
}

// No process exits in order, so each build opens files as the other was writing them. Then primaries that are ahead die
// just as the upgrade is finalized, when only some of their renewals have said what they took.
func crashBackAndForth(c *cluster) {
	canGoBack := c.status().Store.Version >= lowestServed
	for _, older := range []bool{false, canGoBack, false} {
		c.install(older, append(c.nodes(), c.desk)...)
		c.blackout(c.nodes()...)
		unready := c.await(30*time.Second, c.nodes()...)
		c.expect(upgrades, len(unready) == 0, "%v were not ready after the blackout", names(unready))
		sleep(4)
	}
	p := c.runAhead()
	c.expect(upgrades, c.try(words("upgrade finalize --timeout 40s")), "the upgrade could not be finalized")
	for range 2 {
		c.kill(p)
		c.outlast(p)
		c.boot(p)
		p = c.runAhead()
	}
}
