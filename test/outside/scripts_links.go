package main

import (
	"math/rand/v2"
	"time"
)

// These scripts are about links that work, but poorly.

// Only TCP is narrowed, since the renewals of the usual load would fill the link by themselves. The two share the link, and each
// needs several times as long as any timeout for its copy of the catalog.
func catchUpThinly(c *cluster) {
	c.insist(words("tenant create %s --group 50", c.randomTenants(60_000)))
	member, server := c.store()[1], c.primary()
	c.push(busyTenant)
	c.kill(member, server)
	c.putDisk(member, nil)
	logBytes := c.narrowTCP(100_000, member, server)
	c.boot(member, server)
	behind := c.await(40*time.Second, member, server)
	c.expect(thinLinkWorks, len(behind) == 0, "after 40 s, %v have not caught up: %q", names(behind), each(behind, c.whyUnready))
	logBytes()
	sleep(3)
}

// failOverThoughMembersDelay delays the packets between members that a selector of `ip rule` matches, and then a primary dies.
func failOverThoughMembersDelay(c *cluster, selector string, wait func([]byte) time.Duration) {
	var paths []string
	for _, from := range c.members {
		for _, to := range except(c.members, from) {
			paths = append(paths, "from "+from.ip+" to "+to.ip+" "+selector)
		}
	}
	c.push(busyTenant)
	primary := c.primary()
	c.delay(paths, wait, false)
	hold()
	c.powerOff(primary)
	hold()
}

func membersTCPIsLate(c *cluster) {
	failOverThoughMembersDelay(c, "ipproto 6", func([]byte) time.Duration { return 700 * time.Millisecond })
}

func membersHaveJitter(c *cluster) {
	failOverThoughMembersDelay(c, "", func([]byte) time.Duration { return rand.N(500 * time.Millisecond) })
}

func clientLosesHalf(c *cluster) {
	lossy := c.clients[:1]
	c.drop(&rule{lossy, c.nodes(), byChance(50)}, &rule{c.nodes(), lossy, byChance(50)})
	sleep(6)
	serverDies(c)
}

// A confirmation of seals grows with the groups, and a member's heartbeat with the servers that have died.
func onlySmallDatagramsPass(c *cluster) {
	c.drop(&rule{c.nodes(), c.nodes(), "udp length > 520"})
	sleep(2)
	c.insist(words("server drain %s", c.primary().address))
	sleep(3)
	c.powerOff(those(c.zone(c.primary()), (*machine).isServer)...)
	hold()
}

func lateUDP(c *cluster) {
	var selectors []string
	for _, from := range c.nodes() {
		for _, to := range except(c.nodes(), from) {
			selectors = append(selectors, "ipproto 17 from "+from.ip+" to "+to.ip)
		}
	}
	c.delay(selectors, func([]byte) time.Duration { return 1500 * time.Millisecond }, false)
	sleep(12)
	serverDies(c)
}

// To a client, late refusals from all the servers that it hears look like an overload in an outage.
func slowServersAreCutOff(c *cluster) {
	slow := those(c.zone(c.primary()), (*machine).isServer)
	var selectors []string
	for _, from := range slow {
		for _, to := range c.clients {
			selectors = append(selectors, "from "+from.ip+" to "+to.ip)
		}
	}
	c.delay(selectors, func([]byte) time.Duration { return rand.N(600 * time.Millisecond) }, false)
	sleep(4)
	rest := except(c.nodes(), slow...)
	c.blockUDP(c.clients, rest)
	c.cut(slow, rest)
	hold()
	sleep(6)
}
