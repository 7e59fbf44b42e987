package main

import (
	"bytes"
	"os"
	"path/filepath"
)

// Other programs do to every member's files what a careless script would. The blackout then leaves only what the disks hold.
func filesAreLost(c *cluster) {
	for round, harm := range []func(m *machine, old image){
		func(m *machine, _ image) { os.RemoveAll(m.data()) }, // It fails if the member is quick to put a file back.
		func(m *machine, old image) { check(os.WriteFile(m.data()+"/raft.log", old["raft.log"], 0o600)) },
		func(m *machine, old image) {
			check(os.WriteFile(m.data()+"/copy", old["raft.log"], 0o600))
			check(os.Rename(m.data()+"/copy", m.data()+"/raft.log"))
		},
		func(m *machine, _ image) { check(os.Truncate(m.data()+"/raft.log", 100)) },
		func(m *machine, _ image) { check(os.Rename(m.data(), m.data()+".moved")) },
	} {
		old := each(c.members, c.copyDisk)
		c.insist(limit(kept, 2*round))
		for i, m := range c.members {
			harm(m, old[i])
		}
		c.logf("the members' files are harmed, in way %d", round)
		c.insist(limit(kept, 2*round+1))
		c.expect(staysDone, bytes.Contains(c.status().Problems, []byte("Log lost")), "the status does not tell of the lost logs")
		sleep(1)
		c.blackout(c.nodes()...)
		c.recuperate()
		sleep(2)
	}
}

// A catch-up brings more at once than a log has room for, and a damaged log takes the room of the spare file.
func catchUpOnFullVolumes(c *cluster) {
	shrinkVolumes("16m", c.members...)
	c.note("others fill the volumes of", c.members, func(*machine) {})
	keepFull := func(seconds int) {
		for range 2 * seconds {
			addBallast(c.members...)
			sleep(0.5)
		}
	}
	keepFull(1)
	stop := c.fillLogs()
	for round := range 3 {
		m := c.store()[1]
		c.kill(m)
		if round == 1 {
			c.note("damage the log of", []*machine{m}, func(m *machine) { m.forgot = true })
			log := must(os.OpenFile(m.data()+"/raft.log", os.O_WRONLY, 0))
			must(log.WriteString("damage"))
			check(log.Close())
		}
		keepFull(2)
		c.boot(m)
		keepFull(7)
	}
	stop()
	for _, m := range c.members {
		log := must(os.ReadFile(filepath.Join(c.Dir, m.name+".log")))
		c.expect(keepsRoom, !bytes.Contains(log, []byte("cannot save to the data directory")), "%s has failed a save", m.name)
	}
}
