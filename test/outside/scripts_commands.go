package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// These scripts are about what commands say, and what they cost.

func commandsRace(c *cluster) {
	const never, huge = 999_999, 1<<53 + 1
	says := func(order command, field func(printed) []json.RawMessage, want string) printed {
		out, confirmed := c.give(order.with("--timeout 20s"))
		got := fmt.Sprintf("%s", field(out))
		c.expect(truthful, confirmed && got == "["+want+"]", "tso %v lists %s; want %s", order.args, got, want)
		return out
	}
	created := func(p printed) []json.RawMessage { return p.Created }
	says(create(kept, firstYard+kept%yardGroups), func(p printed) []json.RawMessage { return p.Existed }, fmt.Sprint(kept))
	says(words("tenant create %d", huge-2), created, fmt.Sprint(huge-2))
	says(words("tenant create %d", huge), created, fmt.Sprintf(`"%d"`, huge))
	says(words("tenant delete %d", huge), func(p printed) []json.RawMessage { return p.Deleted }, fmt.Sprintf(`"%d"`, huge))
	out, confirmed := c.give(words("tenant delete %d --timeout 20s", never))
	c.expect(truthful, !confirmed && out.Bound == 0 && strings.Contains(out.complaint, fmt.Sprint("no record of tenant ", never)),
		"the delete of a tenant that never existed gave the bound %d, and said %q", out.Bound, out.complaint)

	for round := range 8 {
		order := []string{"create %d --must-be-new", "delete %d --must-exist"}[round%2]
		won := c.race(words("tenant "+order+" --timeout 20s", 200_000+round/2), c.store()[0])
		c.expect(truthful, won == 1, "of several commands at once to %s, %d succeeded", order, won)
	}
	c.insist(remove(kept))
	c.blackout(c.nodes()...)
	out = says(remove(kept), func(p printed) []json.RawMessage { return p.DeletedBefore }, fmt.Sprint(kept))
	c.expect(truthful, out.Bound != 0, "a repeated delete gives no bound")
	sleep(3)
}

func commandsInterrupted(c *cluster) {
	far := timestampAt(time.Now().Add(time.Hour))
	imports := func(tenant int) command { return words("tenant create %d --above %d --must-be-new", tenant, far) }
	exists := func(tenant int) bool { return c.try(words("tenant show %d --timeout 20s", tenant)) }
	for tenant := 300_000; tenant < 300_030; tenant++ {
		var importing sync.WaitGroup
		importing.Go(func() { c.insist(imports(tenant)) })
		sleep(0.01 * c.random.Float64())
		deleted := c.try(words("tenant delete %d --must-exist --timeout 20s", tenant))
		importing.Wait()
		c.expect(staysDone, exists(tenant) != deleted, "tenant %d was imported, and deleted is %t, but the store says otherwise", tenant, deleted)
	}
	c.expect(truthful, !c.try(words("tenant create %d --above %d", kept, far)), "a create has advanced a tenant that exists")

	for tenant := 300_100; tenant < 300_103; tenant++ {
		drained := c.primary()
		var working sync.WaitGroup
		c.pause(drained) // So the drain waits for its fence.
		working.Go(func() { c.insist(words("server drain %s", drained.address)) })
		working.Go(func() { c.try(imports(tenant).with("--timeout 300ms")) })
		sleep(0.01 + 0.04*c.random.Float64())
		c.blackout(c.nodes()...)
		working.Wait()
		leads := slices.ContainsFunc(slices.Collect(maps.Values(c.look().groups)), func(g *group) bool { return c.machine(g.Members[0]) == drained })
		c.expect(staysDone, !leads, "%s has been drained, and has groups", drained.name)
		made := exists(tenant)
		c.expect(truthful, c.try(imports(tenant).with("--timeout 20s")) != made, "tenant %d both exists and does not", tenant)
		c.insist(words("server undrain %s", drained.address))
		sleep(4)
	}
}

// race gives one command four times at once while a member restarts, and returns how many succeeded.
func (c *cluster) race(order command, restarting *machine) int64 {
	var racing sync.WaitGroup
	var won atomic.Int64
	for range 4 {
		racing.Go(func() {
			if c.try(order) {
				won.Add(1)
			}
		})
	}
	sleep(0.01 + 0.05*c.random.Float64())
	c.restart(restarting)
	racing.Wait()
	c.await(30*time.Second, restarting)
	return won.Load()
}

func crowdReads(c *cluster) {
	sleep(5) // Clients find their servers.
	c.quiet.from = c.now()
	sleep(8)
	c.quiet.to, c.crowded.from = c.now(), c.now()
	var done atomic.Bool
	var reading sync.WaitGroup
	reading.Go(func() {
		for !done.Load() {
			c.readAtOnce(200)
		}
	})
	sleep(8)
	c.crowded.to = c.now()
	sleep(1) // No call of that time is left to meet the failover, unless it is late already.
	serverDies(c)
	done.Store(true)
	reading.Wait()
}

// The readers stand for other people's machines, so they get only the CPU that the cluster and its load leave.
func (c *cluster) readAtOnce(readers int) {
	var reading sync.WaitGroup
	for i := range readers {
		reading.Go(func() {
			read := []string{"status", "member list", fmt.Sprint("tenant show ", 1+i), fmt.Sprint("group show ", 1+i)}[i%4]
			cmd := c.tsoCommand(strings.Fields(read + " --timeout 20s")...)
			cmd.Path = must(exec.LookPath("chrt"))
			cmd.Args = slices.Concat([]string{"chrt", "--idle", "0"}, cmd.Args)
			text, _ := cmd.Output() // The status fails if it lists a problem.
			c.expect(readersAreFree, len(text) > 0, "tso %s printed nothing", read)
		})
	}
	reading.Wait()
}
