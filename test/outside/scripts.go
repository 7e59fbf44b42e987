package main

import (
	"cmp"
	"slices"
	"time"
)

// These are the scripts of the episodes that episodes.go lists. Some subjects have a file of their own.

func serverDies(c *cluster) {
	c.push(busyTenant)
	c.powerOff(c.primary())
	hold()
}

// The second stall is the harder: the primary wakes cut from the store, and one client machine reaches nothing else.
func primaryStalls(c *cluster) {
	p := c.primary()
	c.pause(p)
	sleep(4)
	c.resume(p)
	sleep(3)
	c.awaitFullLease()
	p = c.primary()
	c.pause(p)
	c.strand(p, c.clients[0])
	sleep(4)
	c.resume(p)
	sleep(1)
	c.heal()
	sleep(8)
}

// strand cuts a server from the cluster, and leaves a client machine nothing but that server.
func (c *cluster) strand(server, client *machine) {
	c.cut([]*machine{server, client}, except(c.nodes(), server))
}

func mergeInFailover(c *cluster) {
	for round, target := range []uint64{3, 13, 14} { // Tenant 2 goes along each time.
		victim := c.group(target)[:1]
		groups := c.latest().groups
		c.push(2)
		end := faults[round].begin(c, victim)
		c.try(merge(2, groups[2].ID, groups[target].ID).with("--timeout 10s"))
		if round == 2 {
			hold()
		}
		sleep(2)
		end()
		sleep(2)
	}
}

// oldMajority confirms commands while a minority is down. After a blackout, that minority and an old copy of one other
// disk make the majority, in an even store with one more member. A store may refuse the commands, carry them out without
// confirming them, or wait for the rest; it may not forget what it confirmed. Servers that restart lose their files,
// so that the store's own rules are all that protects it.
type oldMajority struct {
	present, empty, damaged, lied bool // What stands in for the old disk.
	serversStay, serversRemember  bool
	forced, clocksBack, revoke    bool
	standIn                       bool // An absent member is started on an empty disk.
}

func (o oldMajority) run(c *cluster) {
	lagging, reverted, further := c.oldDiskParty(c.store())
	disk := c.copyDisk(reverted)
	c.powerOff(lagging...)
	sleep(2)
	orders := []command{create(kept+keptSize-1, firstYard), remove(kept + 1), move(kept+2, 20), limit(kept+3, 1)}
	switch {
	case o.forced:
		orders = []command{c.leap(kept + 4).with("--force")}
	case o.revoke:
		c.revoke(c.clients[2])
		orders = nil
	case o.clocksBack:
		orders = nil
		sleep(8) // Longer than the margin by which a restart skips ahead.
	}
	for _, order := range orders {
		c.try(order)
	}
	sleep(2)
	c.powerOff(except(c.members, lagging...)...)
	if !o.serversStay {
		c.powerOff(c.servers...)
	}
	if !o.serversStay && !o.serversRemember {
		c.wipeServers(c.servers...)
	}
	switch {
	case o.empty:
		disk = nil
	case o.damaged:
		disk = c.damaged(reverted)
	case o.lied:
		disk = c.cutShort(reverted, disk)
	}
	if !o.present {
		c.putDisk(reverted, disk)
	}
	if o.clocksBack {
		c.clocksWrong = c.now()
		c.setWall(-time.Minute, c.nodes()...)
	}
	c.boot(slices.Concat(lagging, []*machine{reverted}, further, c.servers)...)
	if o.standIn {
		c.standIn(those(c.members, func(m *machine) bool { return m.stopped })[0])
	}
	hold()
}

func oldMembership(c *cluster) { c.startOldMembership(c.copyDisk, func(...*machine) {}) }

func oldMembershipForgotten(c *cluster) { c.startOldMembership(c.copyDisk, c.wipeServers) }

// oldMembershipUnseen lets the second store serve, so that only the clients' own memory keeps them from it.
func oldMembershipUnseen(c *cluster) { c.startOldMembership(c.snapshotDisk, c.wipeServers) }

func (c *cluster) startOldMembership(copyDisk func(*machine) image, whileStopped func(servers ...*machine)) {
	before, old := c.members, c.members[:c.majority()]
	disks := each(old, copyDisk)
	for i, m := range old {
		c.replaceMember(m, c.spares[i], func() {})
	}
	server := c.servers[0]
	c.kill(server)
	whileStopped(server)
	c.isolate(append(slices.Clone(old), server, c.clients[0])...)
	cutOff := c.now()
	for i, m := range old {
		c.putDisk(m, disks[i])
	}
	c.bootWith(before, append(slices.Clone(old), server)...)
	hold()
	c.kill(old...)
	c.exile = exile{c.clients[0].name, span{cutOff, c.now()}}
}

func advanceInterrupted(c *cluster) {
	store := c.store()
	lost := store[len(store)-c.minority():]
	c.slowDisks(time.Hour, lost[0])
	go c.try(c.leap(kept))
	sleep(0.3)
	c.powerOff(lost...)
	c.restart(store[0])
	hold()
	sleep(3)
}

// blackout switches off every member and server, and starts some of them.
func (c *cluster) blackout(returning ...*machine) {
	c.powerOff(those(c.nodes(), func(m *machine) bool { return !m.stopped })...)
	sleep(0.5)
	c.boot(those(returning, func(m *machine) bool { return !m.retired })...)
}

func hiddenZones(c *cluster) {
	for _, m := range c.members[:2] {
		end := c.cut(c.clients, c.zone(m))
		hold()
		end()
		sleep(2)
	}
}

func hiddenMost(c *cluster) {
	c.cut(c.clients, slices.Concat(c.members[:c.minority()], c.group(busyTenant)[:2]))
	hold()
	sleep(6)
}

func silentMembers(c *cluster) {
	c.powerOff(append(c.store()[:c.minority()], c.primary())...)
	hold()
}

// mixture begins a fault every second or two, for 40 s. Each lasts up to 14 s.
func mixture(spareSome bool, more func(*cluster) []fault) func(*cluster) {
	return func(c *cluster) {
		pick := func(among []*machine) *machine { return among[c.random.IntN(len(among))] }
		targets := c.nodes()
		if spareSome {
			spared := pick(c.servers).zone
			targets = those(c.servers, func(m *machine) bool { return m.zone != spared })
			for _, i := range c.random.Perm(len(c.members))[:c.minority()] {
				targets = append(targets, c.members[i], c.members[i])
			}
		}
		kinds := append(slices.Clone(faults),
			fault{"hide", func(c *cluster, v []*machine) func() { return c.cut(v, c.clients) }},
			fault{"hide", func(c *cluster, v []*machine) func() { return c.cut(v, c.clients) }},
			fault{"one link", func(c *cluster, v []*machine) func() { return c.cut(v, []*machine{pick(except(c.all, v...))}) }},
			fault{"no UDP", func(c *cluster, v []*machine) func() { return c.blockUDP(v, c.all) }},
		)
		if more != nil {
			kinds = append(kinds, more(c)...)
		}
		type ongoing struct {
			victim *machine
			until  float64
			end    func()
		}
		var active []ongoing
		for at := 0.0; at < 40; {
			free := except(targets, each(active, func(o ongoing) *machine { return o.victim })...)
			if len(free) > 0 {
				victim := pick(free)
				end := kinds[c.random.IntN(len(kinds))].begin(c, []*machine{victim})
				active = append(active, ongoing{victim, at + 1 + 13*c.random.Float64(), end})
			}
			step := 0.2 + 2.6*c.random.Float64()
			sleep(step)
			at += step
			slices.SortFunc(active, func(a, b ongoing) int { return cmp.Compare(a.until, b.until) })
			for ; len(active) > 0 && active[0].until < at; active = active[1:] {
				active[0].end()
			}
		}
	}
}

// machineFaults keeps wrong clocks and replaced disks to the first member, whichever machine was drawn.
func machineFaults(c *cluster) []fault {
	first := c.members[0]
	old := c.copyDisk(first)
	freeze := fault{"freeze", func(c *cluster, v []*machine) func() {
		thaw := c.freeze(v...)
		return func() { thaw(); c.setWall(0, v...) }
	}}
	return []fault{freeze, freeze,
		{"slow disk", func(c *cluster, v []*machine) func() {
			c.slowDisks(200*time.Millisecond, v...)
			return func() { c.mendDisks(v...) }
		}},
		{"wrong clock", func(c *cluster, _ []*machine) func() {
			c.setWall(time.Duration(c.random.IntN(120)-60)*time.Second, first)
			return func() { c.setWall(0, first) }
		}},
		{"other disk", func(c *cluster, _ []*machine) func() {
			if !first.stopped && !first.paused {
				c.kill(first)
				c.putDisk(first, []image{nil, old, c.damaged(first)}[c.random.IntN(3)])
				c.boot(first)
			}
			return func() {}
		}},
	}
}

// One standby stays reachable, but has failed lately, so the store prefers others. Those can reach only the store, and
// each stalls as soon as it is made the primary.
func successorsFail(c *cluster) {
	survivor := c.group(busyTenant)[2]
	c.restart(survivor)
	sleep(2)
	c.awaitFullLease()
	others := except(c.servers, survivor)
	c.cut(others, slices.Concat(c.clients, c.servers))
	var stalled []*machine
	until(16*time.Second, func() bool {
		if p := c.primary(); p != survivor && !p.paused {
			c.pause(p)
			stalled = append(stalled, p)
			if len(stalled) > 3 {
				c.resume(stalled[len(stalled)-4])
			}
		}
		return false
	})
}

func staggeredStalls(c *cluster) {
	group := c.group(busyTenant)
	order := append(group[:2:2], except(c.servers, group...)...)
	step := map[bool]float64{false: 0.05, true: 0.8}[c.Lease] // About as long as a failover.
	for i, began := 0, now(); now()-began < 18*time.Second; i++ {
		c.pause(order[i%len(order)])
		c.resume(order[(i+2)%len(order)])
		sleep(step)
	}
}

func crowdRestarts(c *cluster) {
	c.restart(c.members...)
	hold()
	c.killAgents()
	c.blackout(c.nodes()...)
	c.startAgents()
	hold()
}

func noUDP(onlyClients bool) func(*cluster) {
	return func(c *cluster) {
		c.blockUDP(map[bool][]*machine{true: c.clients, false: c.all}[onlyClients], c.all)
		sleep(4 * c.random.Float64())
		serverDies(c)
	}
}

func jitteryFailover(c *cluster) {
	c.jitter(map[bool]time.Duration{false: 10 * time.Millisecond, true: 50 * time.Millisecond}[c.Lease])
	c.lose(2)
	sleep(5)
	c.powerOff(c.store()[0], c.primary())
	hold()
}

func revokeKeys(c *cluster) {
	require(c.revoke(c.clients[2]) && c.revoke(c.primary()), "a key was not revoked")
	hold()
	c.blackout(c.nodes()...)
	hold()
}

func revokeMember(c *cluster) {
	c.revoke(c.store()[0]) // The leader may be cut off before it can confirm that.
	serverDies(c)
}

func bareRestart(c *cluster) {
	store := c.store()
	c.powerOff(store[:c.minority()]...)
	sleep(2)
	c.restart(store[len(store)-1])
	hold()
}

func disksReplaced(c *cluster) {
	old := each(c.members, c.copyDisk)
	for _, kind := range []string{"empty", "old", "damaged"} {
		m := c.store()[0]
		c.kill(m, c.primary())
		c.putDisk(m, map[string]image{"old": old[slices.Index(c.members, m)], "damaged": c.damaged(m)}[kind])
		c.boot(c.nodes()...)
		c.expect(catchesUp, len(c.await(30*time.Second, m)) == 0, "%s did not catch up from its %s disk", m.name, kind)
		sleep(1)
		others := except(c.store(), m)[:c.minority()] // Now the store depends on that member.
		c.powerOff(others...)
		sleep(4)
		c.boot(others...)
		c.await(30*time.Second, others...)
	}
}

func disksSlow(c *cluster) {
	c.slowDisks(400*time.Millisecond, c.members...)
	sleep(3)
	c.powerOff(c.store()[0], c.primary())
	hold()
	c.blackout(c.nodes()...)
	hold()
}

func disksHang(c *cluster) {
	c.slowDisks(time.Hour, c.store()[:c.minority()]...)
	serverDies(c)
	c.slowDisks(time.Hour, c.members...)
	sleep(6)
	c.powerOff(c.members...)
}

func disksFill(c *cluster) {
	shrinkVolumes("16m", c.members...)
	c.fillDisks(c.store()[:c.minority()]...)
	sleep(3)
	serverDies(c)
	c.requireFailedSaves(c.minority())
	c.fillDisks(c.members...)
	sleep(6)
	c.restart(c.members[0], c.primary())
	sleep(4)
	c.requireFailedSaves(c.minority() + 1) // The others may then be given nothing to save.
}

func powerCuts(c *cluster) {
	c.slowDisks(30*time.Millisecond, c.members...) // So that a cut often falls within a sync.
	for range 4 {
		c.blackout(c.nodes()...)
		sleep(3 + 5*c.random.Float64())
	}
}

func (c *cluster) replaceMember(old, spare *machine, during func()) {
	add := func() { c.boot(spare); c.addOrRemove(spare, "", during) }
	drop := func() { c.addOrRemove(old, "", during); c.kill(old) }
	if len(c.members) == mostMembers { // There is no room for the successor yet.
		drop()
		add()
	} else {
		add()
		drop()
	}
	sleep(3) // As operations.md asks, for TiKV's client.
}

func membersReplaced(c *cluster) {
	for i, spare := range c.spares {
		old := c.members[0]
		c.replaceMember(old, spare, func() {
			sleep(0.2 * c.random.Float64())
			c.restart([]*machine{c.primary(), except(c.members, old)[0]}[:1+i%2]...)
		})
	}
	serverDies(c)
}

func deadMemberReplaced(c *cluster) {
	dead := c.store()[0]
	c.powerOff(dead)
	sleep(1)
	c.addOrRemove(dead, "--destroyed "+dead.address, func() {})
	c.boot(c.spares[0])
	c.addOrRemove(c.spares[0], "", func() {})
	sleep(3)
	c.powerOff(c.members[0], c.primary())
	hold()
}

func rollingRestarts(c *cluster) {
	for _, m := range c.nodes() {
		c.terminate(m)
		c.boot(m)
		c.expect(rollingRestart, len(c.await(30*time.Second, m)) == 0, "%s was not ready after its restart", m.name)
		sleep(1)
	}
}
