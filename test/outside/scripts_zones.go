package main

import "time"

// Each client machine has tenants that it alone asks for often. Their groups are kept ahead while the balancer brings them home,
// and then while a zone is lost and returns. The first tenant of each machine is kept from home by a pin.
func tenantsGoHome(c *cluster) {
	zoneOf := func(s sample, tenant uint64) string { return c.machine(s.groups[tenant].Members[0]).zone }
	for i, m := range c.clients {
		id := uint64(20 + i)
		away := those(c.group(id), func(s *machine) bool { return s.zone != m.zone })[0]
		c.insist(words("group pin %d", id))
		c.insist(words("group handover %d --to %s", id, away.address))
		c.insist(move(localTenant(m.name, 0), id)) // The judge holds the status to this.
	}
	var strays []uint64
	allAreHome := func() bool {
		s := c.look()
		strays = nil
		for _, m := range c.clients {
			for i := 1; i < localTenants; i++ {
				if tenant := localTenant(m.name, i); zoneOf(s, tenant) != m.zone {
					strays = append(strays, tenant)
					c.push(tenant)
				}
			}
		}
		return len(strays) == 0
	}
	expectHome := func() {
		home := until(30*time.Second, allAreHome)
		c.expect(followsClients, home, "after 30 s, the tenants %v are still served outside their clients' zones", strays)
	}
	expectHome()
	for i, m := range c.clients { // Each is sent to a group that is led in the next zone.
		for n := 1; n < localTenants; n++ {
			order := move(localTenant(m.name, n), c.latest().groups[localTenant(c.clients[(i+1)%3].name, n)].ID)
			c.try(order.makes(order.tenant, "group", anything))
		}
	}
	until(time.Duration(c.random.IntN(3000))*time.Millisecond, allAreHome)
	lost := those(c.zone(c.primary()), (*machine).isServer)
	c.powerOff(lost...)
	until(4*time.Second, allAreHome)
	c.boot(lost...)
	until(8*time.Second, allAreHome)
	expectHome() // The balancer lets the operator's moves stand for 20 s, of which 8 are left at most.

	text, _ := c.tsoCommand("status").Output() // It shows whether a zone was full, or its servers were relieved.
	c.logf("the status is:\n%s", text)
}

// The others have 8 s to take note of the hung disk. From then on it excuses no wait.
func diskFailsBeforeZone(c *cluster) {
	store := c.store()
	c.push(busyTenant)
	c.slowDisks(time.Hour, store[0])
	sleep(8)
	if c.minority() > 0 {
		c.note("the judge no longer excuses the disk of", store[:1], func(m *machine) { m.cannotSave = false })
	}
	c.powerOff(append([]*machine{c.primary()}, store[1:][:c.minority()]...)...)
	hold()
	c.powerOff(store[0])
}
