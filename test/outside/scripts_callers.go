package main

import (
	"context"
	"os"
	"slices"
	"time"
)

// These scripts are about whom a caller reaches, and whom it believes.

// A member may redirect only a caller that has asked it for 10 s, so each must answer these itself.
func askEveryProcess(c *cluster) {
	for _, p := range protocols {
		ask := p.dial(clientTLS(c.certificates(nil)), promisedWait)
		for _, m := range c.nodes() {
			for tenant := range uint64(c.groups) {
				ctx, cancel := context.WithTimeout(context.Background(), promisedWait)
				a := ask(ctx, m.address, 1+tenant, 1)
				cancel()
				mayRedirect := p.name == "stream" && m.isServer() // api.md gives streams redirects of their own.
				c.expect(anyProcess, a.outcome == issued || mayRedirect && a.outcome == redirected, "%s, asked by %s for tenant %d: %s, %v", m.name, p.name, 1+tenant, a.outcome, a.err)
			}
		}
	}
}

func offerUnsafeSockets(c *cluster) {
	const nobody = 65534
	check(os.Mkdir("/run/open", 0o700))
	check(os.Chmod("/run/open", 0o777|os.ModeSticky))
	check(os.Mkdir("/run/target", 0o700))
	check(os.Symlink("/run/target", "/run/link"))
	check(os.Lchown("/run/link", nobody, nobody))
	for dir, safe := range map[string]bool{"/run/open": false, "/run/link": false, "/run/new": true} {
		socket := dir + "/tso.sock"
		stop := startAside(c.tsoCommand("agent", "--listen", "unix:"+socket))
		listens := until(2*time.Second, func() bool { _, err := os.Stat(socket); return err == nil })
		stop()
		c.expect(safeSocket, listens == safe, "an agent listens in %s: %v", dir, listens)
	}
}

// estrange says that some machines now belong to another cluster, of which no caller may take a timestamp.
func (c *cluster) estrange(promise string, machines ...*machine) {
	c.note("another cluster has", machines, func(m *machine) { m.foreign, m.retired = true, true })
	c.bans = append(c.bans, ban{promise, span{c.now(), never}, func(one *call) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.address == one.Server })
	}})
}

// The other cluster shares the authority. Its busy tenant is an hour ahead, and it lacks the operator's tenants, so its
// answers show even where a caller cannot tell who gave them. Go clients and agents have no ID, and the agents restart.
func addressesPassOn(c *cluster) {
	member, server := c.store()[0], c.primary()
	store := append([]*machine{member}, c.spares[:3]...)
	others := append([]*machine{server}, store...)
	c.kill(member, server)
	c.estrange(namesCluster, others...)
	writeDisk(member, nil)
	writeDisk(server, nil)
	meet := c.cut(others, except(c.nodes(), others...)) // No store forms while it hears a witness of another.
	c.bootWith(store, others...)
	require(len(c.await(30*time.Second, others...)) == 0, "the other cluster did not form")
	c.insist(words("init --groups 3 --tenants 1000 --store %s", addresses(store)))
	c.insist(words("tenant advance %d --to %d --store %s", busyTenant, timestampAt(time.Now().Add(time.Hour)), addresses(store)))
	meet()
	sleep(4)
	c.killAgents()
	c.startAgents()
	c.restart(c.primary())
	hold()
}

func noTCP(c *cluster) {
	c.blockTCP()
	serverDies(c)
	c.killAgents()
	c.blackout(c.nodes()...)
	c.startAgents()
	hold()
}

func storeIsHidden(c *cluster) {
	client := c.clients[0]
	c.cut(c.clients[:1], c.members)
	from := c.now() + 7*time.Second
	sleep(12)
	c.bans = append(c.bans, ban{needsAMember, span{from, c.now()}, func(one *call) bool { return one.Machine == client.name && usesGoClient(one.Kind) }})
	c.heal()
	sleep(3)
}

func busyAgentIsCutOff(c *cluster) {
	sleep(5)
	c.cut(c.clients[:1], c.nodes())
	sleep(6)
	c.heal()
	hold()
}
