package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// These scripts follow recovery.md through a backup and a restore.

const backupFile = "/run/tso.backup"

// No command comes after the backup, so the new cluster must show them all.
func restore(fromDisk bool) func(*cluster) {
	return func(c *cluster) {
		sleep(4)
		c.stopOperator()
		c.insist(c.leap(kept))
		if !fromDisk {
			c.insist(words("backup %s", backupFile))
		}
		c.restart(c.primary())
		sleep(5)
		survivor := c.store()[0]
		c.kill(c.members...)
		for _, m := range except(c.members, survivor) {
			c.putDisk(m, nil)
		}
		if fromDisk { // First the store must refuse to go on with what is left.
			c.boot(c.members...)
			sleep(8)
			c.kill(c.members...)
			c.insist(words("backup %s --from-data %s", backupFile, survivor.data()))
		}
		c.kill(c.servers...)
		c.restoreBackup("none", survivor)
		c.startOperator()
		sleep(4)
		serverDies(c)
	}
}

// restoreBackup empties some disks of a stopped cluster, starts it, restores the backup, and restarts the clients.
func (c *cluster) restoreBackup(advancedTo string, emptied ...*machine) {
	c.formAfresh(emptied...)
	c.restoreAndResume(restoreCommand(advancedTo))
}

func (c *cluster) formAfresh(emptied ...*machine) {
	if c.restoreBegan == 0 {
		c.restoreBegan = c.now()
	}
	c.note("the cluster is replaced for", c.clients, func(m *machine) { m.barred = true })
	for _, m := range emptied {
		c.putDisk(m, nil)
	}
	starting := those(c.nodes(), func(m *machine) bool { return !m.foreign })
	c.boot(starting...)
	require(len(c.await(30*time.Second, starting...)) == 0, "the new cluster did not form")
}

func restoreCommand(advancedTo string) command {
	return words("restore %s --old-cluster-stopped --advanced-to %s", backupFile, advancedTo)
}

func (c *cluster) restoreAndResume(order command) {
	c.insist(order)
	sleep(3)
	c.stopLoad(syscall.SIGINT)
	c.startLoad()
	c.look()
}

// The callers run on, and are owed service from when the restore is confirmed. So is an agent that manages tenants.
func callersFollow(elsewhere bool) func(*cluster) {
	return func(c *cluster) {
		c.followed = true
		m := c.startManager()
		m.renew(kept)
		c.stopOperator()
		c.insist(words("backup %s", backupFile))
		c.restart(c.primary())
		sleep(3)
		c.kill(c.nodes()...)
		if elsewhere {
			c.estrange(followsRestore, c.members...)
			c.note("the new store is", c.spares, func(m *machine) { c.members, m.retired = c.spares, false })
			c.formAfresh()
		} else {
			c.formAfresh(c.members...)
		}
		c.insist(restoreCommand("none"))
		c.look()
		c.note("the restored cluster owes service to", c.clients, func(m *machine) { m.barred = false })
		c.startOperator()
		var managing sync.WaitGroup
		managing.Go(func() { m.renew(kept) })
		hold()
		serverDies(c)
		managing.Wait()
	}
}

// Half of the servers stay with the old store. The probes keep asking them, as clients that nobody told would.
// Power returns twice, since a halt must outlast a restart or be repeated in time.
func predecessorReturns(c *cluster) {
	c.insist(words("backup %s", backupFile))
	oldStore := c.members
	old := slices.Concat(oldStore, c.servers[:3])
	c.powerOff(c.nodes()...)
	c.estrange(haltsPredecessor, old...)
	c.note("the new store is", c.spares, func(m *machine) { c.members, m.retired = c.spares, false })
	c.restoreBackup("none")
	for range 2 {
		sleep(2 * c.random.Float64())
		c.bootWith(oldStore, old...)
		sleep(8)
		c.powerOff(old...)
	}
}

// Paused members take connections, and answer nothing. Only the operator can say that they will never wake.
func oldMembersAreOnlyPaused(c *cluster) {
	c.insist(words("backup %s", backupFile))
	old := c.members
	c.pause(old...)
	c.kill(c.servers...)
	c.estrange(restoreIsHeld, old...)
	c.note("the new store is", c.spares, func(m *machine) { c.members, m.retired = c.spares, false })
	c.formAfresh()
	out, confirmed := c.give(restoreCommand("none").with("--timeout 40s"))
	c.expect(restoreIsHeld, !confirmed && strings.Contains(out.complaint, "--gone"), "beside paused members, a restore says %q", out.complaint)
	if !confirmed {
		c.restoreAndResume(restoreCommand("none").with("--gone " + addresses(old)))
	}
	c.powerOff(old...)
	sleep(3)
}

// No caller has the drill's ID: neither those that name no cluster, nor the agents, which start afresh.
func drillTakesTheAddresses(c *cluster) {
	c.insist(words("backup %s", backupFile))
	c.kill(c.nodes()...)
	began := c.now()
	c.formAfresh(c.nodes()...)
	c.insist(words("restore %s --drill --advanced-to none", backupFile))
	c.killAgents()
	c.startAgents()
	sleep(8)
	c.kill(c.nodes()...)
	c.bans = append(c.bans, ban{namesCluster, span{began, c.now()}, everyCall})
	c.restoreBackup("none", c.nodes()...)
}

func restoreTwice(named bool) func(*cluster) {
	return func(c *cluster) {
		earlier := c.copyDisk(c.members[0])
		c.insist(move(kept+2, 20))
		c.insist(words("backup %s", backupFile))
		leap := c.leap(kept)
		c.insist(leap)
		sleep(3)
		c.kill(c.nodes()...)
		for _, m := range c.members {
			logged := c.loggedAdvance(m) // The tenant's time runs on while the command is under way.
			c.expect(restoresAdvances, logged >= leap.above && logged < leap.above+3000<<18, "%s logs the target %d; want %d", m.name, logged, leap.above)
		}
		c.putDisk(c.members[0], earlier)
		replaced := c.try(words("backup %s --from-data %s", backupFile, c.members[0].data()))
		c.expect(restoresAdvances, !replaced, "a backup was replaced with an earlier one")

		for range 2 {
			c.kill(c.nodes()...)
			if named {
				c.within(restoresAdvances, 7500*time.Millisecond, func() { c.restoreBackup(fmt.Sprintf("%d=%d", kept, leap.above), c.members...) })
				continue
			}
			c.restoreBackup(fmt.Sprint(leap.above), c.members...)
			sleep(2)
			text, _ := c.tsoCommand("status").Output()
			c.expect(restoresAdvances, bytes.Contains(text, []byte("ahead")), "every tenant is ahead for good, and the status says: %s", text)
		}
	}
}

// loggedAdvance returns the target of the first advance in a member's log, or zero.
func (c *cluster) loggedAdvance(m *machine) uint64 {
	log := must(os.ReadFile(filepath.Join(c.Dir, m.name+".log")))
	found := regexp.MustCompile(`an advance took effect.* advanced_to=(\d+)`).FindSubmatch(log)
	if found == nil {
		return 0
	}
	return must(strconv.ParseUint(string(found[1]), 10, 64))
}

// The operator forgets an advance, which only the servers' files show.
func restoreUntold(c *cluster) {
	c.insist(words("backup %s", backupFile))
	leap := c.leap(kept)
	c.insist(leap)
	sleep(3)
	c.kill(c.nodes()...)
	c.formAfresh(c.members...)
	for _, order := range []command{words("init --groups 4 --tenants 40"), restoreCommand("none")} {
		said, _ := c.tsoCommand(order.args...).CombinedOutput()
		c.expect(restoresAdvances, bytes.Contains(said, []byte("by the files of")), "tso %v says: %s", order.args, said)
	}
	c.restoreAndResume(restoreCommand(fmt.Sprintf("%d=%d", kept, leap.above)))
}
