package main

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

func (c *cluster) eastNodes() []*machine { return slices.Concat(c.eastMembers, c.eastServers) }

func (c *cluster) nodesOf(cell string) []*machine {
	return map[string][]*machine{west: c.nodes(), east: c.eastNodes()}[cell]
}

func otherCell(cell string) string { return map[string]string{west: east, east: west}[cell] }

// in sends a command to a cell.
func (c *cluster) in(cell string, order command) command {
	return order.with("--store " + addresses(those(c.nodesOf(cell), (*machine).isMember)))
}

func (c *cluster) transfer(to string, tenants ...uint64) command {
	order := c.in(otherCell(to), words("tenant transfer --to %s", to))
	order.facts = map[fact]string{}
	for _, tenant := range tenants {
		order = order.with(words("%d", tenant).args[0])
		order.facts[fact{"cell", tenant}] = to
	}
	return order
}

// foundEast starts the second cell, if the episode has one, and links it. The last traveler settles there, and the one before stays.
func (c *cluster) foundEast() {
	if c.eastMembers == nil {
		return
	}
	c.boot(c.eastNodes()...)
	require(len(c.await(30*time.Second, c.eastNodes()...)) == 0, "the second cell did not form")
	c.insist(c.in(east, words("init --groups 6 --tenants 0")))
	for _, cell := range []string{west, east} {
		c.insist(c.in(cell, words("tenant create %d", namesake)))
	}
	c.bans = append(c.bans, ban{noNamesake, span{0, never}, func(one *call) bool { return one.Tenant == namesake }})
	c.insist(c.in(west, words("cell add %s %s", east, addresses(c.eastMembers))))
	c.insist(c.in(east, words("cell add %s %s", west, addresses(c.members))))
	for tenant := uint64(firstTraveler); tenant < firstTraveler+travelerCount; tenant++ {
		c.insist(words("tenant create %d", tenant).makes(tenant, "cell", west))
	}
	c.insist(c.transfer(east, firstTraveler+travelerCount-1))
}

// traveling runs a script while pairs of tenants go to and fro. Each transfer is repeated until it is confirmed.
func traveling(script func(*cluster)) func(*cluster) {
	return func(c *cluster) {
		var lanes sync.WaitGroup
		var ending atomic.Bool
		for lane := range uint64(travelerCount/2 - 1) {
			lanes.Go(func() { c.travel(rand.New(rand.NewPCG(c.Seed, 10+lane)), firstTraveler+2*lane, &ending) })
		}
		defer lanes.Wait()
		defer ending.Store(true)
		sleep(2)
		script(c)
		c.mend()
		hold()
	}
}

// travel moves a tenant and the next. The first pushes its group ahead before each move, and the second leaps at times.
func (c *cluster) travel(random *rand.Rand, tenant uint64, ending *atomic.Bool) {
	trips := 0
	for at := west; !ending.Load(); at = otherCell(at) {
		if random.IntN(3) == 0 {
			c.try(c.in(at, c.leap(tenant+1)))
		}
		c.try(c.in(at, advance(tenant, timestampAt(time.Now().Add(2*time.Second)))))
		order, confirmed := c.transfer(otherCell(at), tenant, tenant+1), false
		for !confirmed && !ending.Load() {
			confirmed = c.try(order)
			time.Sleep(time.Duration(200+random.IntN(800)) * time.Millisecond)
		}
		if !confirmed { // Every fault ended over 10 s ago.
			c.expect(travelWait, c.try(order.with("--timeout 10s")), "tso %v never succeeded", order.args)
		}
		trips++
	}
	c.expect(travelWait, trips > 2, "tenant %d moved only %d times", tenant, trips)
}

// leaderOf returns the member that a cell's status names as its leader.
func (c *cluster) leaderOf(cell string) *machine {
	var status struct{ Store struct{ Leader string } }
	named := until(promisedWait, func() bool {
		text, _ := c.tsoCommand(c.in(cell, words("status --json")).args...).Output() // It fails if it lists a problem.
		return json.Unmarshal(text, &status) == nil && status.Store.Leader != ""
	})
	require(named, "cell %s has no leader", cell)
	return c.machine(status.Store.Leader)
}

func cellsLoseLeaders(c *cluster) {
	for _, f := range those(faults, func(f fault) bool { return slices.Contains([]string{"kill", "pause", "cut"}, f.name) }) {
		for _, cell := range []string{west, east} {
			servers := those(c.nodesOf(cell), (*machine).isServer)
			victims := []*machine{c.leaderOf(cell), servers[c.random.IntN(len(servers))]}
			end := f.begin(c, victims)
			sleep(1 + 2*c.random.Float64())
			end()
			c.await(promisedWait, victims...)
			sleep(1)
		}
	}
}

func cellsGoDown(c *cluster) {
	down := map[bool]string{true: east, false: west}[c.Seed%2 == 1]
	for _, f := range those(faults, func(f fault) bool { return f.name == "off" || f.name == "pause" }) {
		end := f.begin(c, c.nodesOf(down))
		c.killAgents()
		c.startAgents()
		hold()
		end()
		hold()
		down = otherCell(down)
	}
}

func cellsAreCutApart(c *cluster) {
	for range 3 {
		from := []string{west, east}[c.random.IntN(2)]
		end := c.cutOneWay(c.nodesOf(from), c.nodesOf(otherCell(from)))
		sleep(0.5 + 2*c.random.Float64())
		end()
		sleep(2)
	}
	c.cut(c.nodes(), c.eastNodes())
	hold()
}
