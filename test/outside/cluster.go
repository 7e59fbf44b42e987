package main

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A machine is an address, and what runs there.
type machine struct {
	name, ip, address, zone string
	host                               // The one that has the address.
	other                   host       // A second one, after a snapshot.
	agents                  []*process // On a client machine.
	older                   bool       // It starts the build that -older names.
	east                    bool       // It belongs to the second cell.

	// Each of these puts the machine out of reach. README.md lists them as the judge's excuses.
	stopped, off, paused bool
	forgot               bool // Its disk or memory was replaced or damaged, and it has not started and been ready since.
	cannotSave           bool // Its disk is full or hangs.
	barred               bool // Its key is revoked, or it is a client of a cluster that has been replaced.
	foreign              bool // It belongs to another cluster than the one that is judged.

	retired bool // It is not started again when the faults end.
}

func (m *machine) isMember() bool { return m.name[0] == 'm' }

func (m *machine) isServer() bool { return m.name[0] == 's' }

func (m *machine) isClient() bool { return m.name[0] == 'c' }

func (m *machine) disk() string { return "/run/disks/" + m.hostName }

func (m *machine) data() string { return m.disk() + "/data" }

// A cluster is one run: of one episode, in one shape, in namespaces of its own. Episodes call its methods from one goroutine.
type cluster struct {
	job
	episode
	network
	operator
	origin, wallAtZero           time.Duration
	random                       *rand.Rand
	all                          []*machine
	members, spares              []*machine
	servers, clients             []*machine
	eastMembers, eastServers     []*machine // Of the second cell, in an episode that has one.
	changingTo                   []*machine // The members after the change that is under way.
	events                       io.Writer
	loads                        int // How many have been started.
	agentsStopped, disksReplaced bool

	mu sync.Mutex // Guards the rest, and what note reads.
	record
	verdict verdict // What the harness sees directly; the judge adds the rest.
}

func newCluster(j job, e episode) *cluster {
	e.servers, e.groups, e.goClients, e.agents = cmp.Or(e.servers, 6), cmp.Or(e.groups, 60), cmp.Or(e.goClients, 72), cmp.Or(e.agents, 2)
	if e.spares > 1 { // Enough to replace a majority.
		e.spares = max(e.spares, j.Members/2+1)
	}
	random := rand.New(rand.NewPCG(j.Seed, uint64(crc32.ChecksumIEEE([]byte(j.Episode+j.shape.String())))))
	c := &cluster{job: j, episode: e, origin: now(), random: random, verdict: verdict{}}
	c.start = time.Now()
	c.wallAtZero = time.Duration(c.start.UnixNano()) - c.origin
	c.events = must(os.Create(filepath.Join(j.Dir, "events.log")))
	check(syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
	check(syscall.Mount("proc", "/proc", "proc", 0, ""))
	check(syscall.Mount("run", "/run", "tmpfs", 0, ""))
	startRouter()
	add := func(prefix string, subnet, port, count int) (added []*machine) {
		for i := 1; i <= count; i++ {
			m := &machine{name: fmt.Sprint(prefix, i), ip: fmt.Sprintf("10.0.%d.%d", subnet, i), zone: fmt.Sprint("zone-", (i-1)%3+1), stopped: true}
			m.address, m.older = fmt.Sprint(m.ip, ":", port), e.needsOlder
			c.giveHost(m, m.name)
			added = append(added, m)
		}
		c.all = append(c.all, added...)
		return added
	}
	store := add("m", 1, 7001, seats(j.Members)+e.spares)
	c.members, c.spares = slices.Clone(store[:seats(j.Members)]), store[seats(j.Members):]
	c.servers, c.clients = add("s", 2, 7101, e.servers), add("c", 3, 0, 3)
	if e.extra == travelers {
		c.eastMembers, c.eastServers = add("me", 4, 7001, 4), add("se", 5, 7101, 3)
		c.cells = map[string][]string{west: names(c.nodes()), east: names(c.eastNodes())}
	}
	for _, m := range c.eastNodes() {
		m.east = true
	}
	for _, m := range c.spares {
		m.retired = true
	}
	c.desk = &machine{name: "operator", ip: router, older: e.needsOlder}
	if j.TLS {
		c.issueCertificates()
	}
	return c
}

func (c *cluster) now() time.Duration { return now() - c.origin }

func (c *cluster) logf(format string, args ...any) {
	fmt.Fprintf(c.events, "%7.3f %s\n", c.now().Seconds(), fmt.Sprintf(format, args...))
}

// expect counts one direct check of a promise.
func (c *cluster) expect(promise string, held bool, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.count(promise, held, func() string { return fmt.Sprintf("at %.1f s, ", c.now().Seconds()) + fmt.Sprintf(format, args...) })
}

// note changes what the harness knows of the machines, and records the result. It is called before a fault begins and
// after it has ended, so the judge never takes a machine for reachable that was not.
func (c *cluster) note(what string, machines []*machine, change func(*machine)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range machines {
		change(m)
	}
	c.logf("%s %s", what, strings.Join(names(machines), " "))
	s := state{at: c.now(), stores: [][]string{names(c.members)}}
	if c.changingTo != nil {
		s.stores = append(s.stores, names(c.changingTo))
	}
	for _, m := range c.all {
		if m.stopped || m.off || m.paused || m.forgot || m.cannotSave && m.isMember() || m.barred || m.foreign {
			s.down = append(s.down, m.name)
		}
		if m.cannotSave && m.isMember() {
			s.unsaving = append(s.unsaving, m.name)
		}
		if m.isClient() && c.agentsStopped {
			s.down = append(s.down, m.name+agentSuffix)
		}
	}
	for _, r := range c.rules {
		if r.only == "" {
			s.cuts = append(s.cuts, cut{names(r.from), names(r.to)})
		}
	}
	c.states = append(c.states, s)
}

const tenantsPerGroup = 20

func (c *cluster) nodes() []*machine { return slices.Concat(c.members, c.servers) }

// everMembers returns the members of the past, the present and the future.
func (c *cluster) everMembers() []*machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	return those(c.all, func(m *machine) bool { return m.isMember() && !m.foreign && !m.east })
}

func (c *cluster) machine(nameOrAddress string) *machine {
	return those(c.all, func(m *machine) bool { return m.name == nameOrAddress || m.address == nameOrAddress })[0]
}

func except(all []*machine, some ...*machine) []*machine {
	return those(all, func(m *machine) bool { return !slices.Contains(some, m) })
}

func names(machines []*machine) []string {
	return each(machines, func(m *machine) string { return m.name })
}

// addresses is in order, because a new store's members compare their --peers.
func addresses(machines []*machine) string {
	return strings.Join(slices.Sorted(slices.Values(each(machines, func(m *machine) string { return m.address }))), ",")
}
