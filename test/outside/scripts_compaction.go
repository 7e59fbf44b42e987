package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// randomTenants returns a list of IDs for which no client asks. Unlike consecutive ones, each takes several bytes to store.
func (c *cluster) randomTenants(count int) string {
	ids := make([]string, count)
	for i := range ids {
		ids[i] = fmt.Sprint(1<<40 + c.random.Uint64N(1<<52))
	}
	return strings.Join(ids, " ")
}

// The usual load takes minutes to fill a log. Here one is compacted every few seconds, and the power fails either while a new log is
// being written, or just as it has taken the old one's place.
func compactionsAreCut(c *cluster) {
	c.slowDisks(30*time.Millisecond, c.members...) // So that saves go on beside the compaction.
	shrinkVolumes("48m", c.members...)
	defer c.fillLogs()()
	for round := range 4 {
		if round >= 2 {
			c.note("others fill the volumes of", c.members, func(*machine) {})
			addBallast(c.members...)
		}
		name := []string{"raft.log.next", "raft.log"}[round%2]
		c.expect(compactsSafely, c.awaitRewrite(name), "no member has begun %s anew in 30 s", name)
		c.kill(c.members...) // It is quicker than the power cut, which must first change the network.
		logs := c.beginnings("raft.log")
		c.powerOff(c.nodes()...)
		c.expect(compactsSafely, slices.Equal(logs, c.beginnings("raft.log")), "a new log took the old one's place before it was synced")
		sleep(0.5)
		c.boot(c.nodes()...)
		c.recuperate()
		for _, m := range c.members {
			_, err := os.Stat(m.data() + "/raft.log.damaged")
			c.expect(compactsSafely, err != nil, "%s has set its log aside as damaged", m.name)
		}
	}
}

// fillLogs keeps giving a large command that is refused, so that the logs grow and the catalog does not.
func (c *cluster) fillLogs() (stop func()) {
	order := words("tenant delete %s --must-exist", c.randomTenants(20_000))
	var filling sync.WaitGroup
	var over atomic.Bool
	filling.Go(func() {
		for !over.Load() {
			c.tsoCommand(order.args...).Run()
		}
	})
	return func() { over.Store(true); filling.Wait() }
}

// awaitRewrite reports whether the beginning of some member's file changes within 30 s.
func (c *cluster) awaitRewrite(name string) bool {
	before := c.beginnings(name)
	for began := now(); now()-began < 30*time.Second; time.Sleep(2 * time.Millisecond) {
		if !slices.Equal(before, c.beginnings(name)) {
			return true
		}
	}
	return false
}

// beginnings returns the first bytes of each member's file, which tell one log from another.
func (c *cluster) beginnings(name string) [][256]byte {
	return each(c.members, func(m *machine) (first [256]byte) {
		if file, err := os.Open(m.data() + "/" + name); err == nil {
			file.Read(first[:])
			file.Close()
		}
		return first
	})
}
