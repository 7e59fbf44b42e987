package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
func (m *machine) disk() string   { return "/run/disks/" + m.hostName }
func (m *machine) data() string   { return m.disk() + "/data" }

type process struct {
	*exec.Cmd
	ended  chan struct{}
	doomed atomic.Bool // The harness expects it to end.
}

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

func (c *cluster) program(name string) string {
	return filepath.Join(filepath.Dir(must(os.Executable())), name)
}

// tso is the program that a machine runs: as it is shipped, unless the episode needs the dials.
func (c *cluster) tso(m *machine) string {
	switch {
	case m.older:
		return c.Older
	case c.dialled && m != c.desk:
		return c.program("tso-dialled")
	}
	return c.program("tso")
}

// certificates returns a machine's own copy of its certificate, or for nil the operator's. No revoked.crt is copied to
// the members, so that a revocation rests on the store alone.
func (c *cluster) certificates(m *machine) string {
	switch {
	case !c.TLS:
		return ""
	case m == nil:
		return "/run/certs/operator-op"
	}
	return "/run/tls-" + m.name
}

func (c *cluster) issueCertificates() {
	run("", c.program("tso"), "cert", "--dir", "/run/certs", "--members", addresses(those(c.all, (*machine).isMember)),
		"--servers", addresses(c.servers), "--operator", "op", "--client", "c1", "--client", "c2", "--client", "c3")
	for _, m := range c.all {
		holder := map[bool]string{true: m.name, false: strings.Replace(m.address, ":", "-", 1)}[m.isClient()]
		check(os.CopyFS(c.certificates(m), os.DirFS(must(filepath.Glob("/run/certs/*-" + holder))[0])))
	}
}

// launch starts a process on a machine. If it ends unasked, that is a crash.
func (c *cluster) launch(m *machine, logName string, stdout *os.File, args ...string) *process {
	log := must(os.OpenFile(filepath.Join(c.Dir, logName+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	defer log.Close()
	fmt.Fprintf(log, "--- started at %.3f s\n", c.now().Seconds())
	p := &process{Cmd: exec.Command("nsenter", append([]string{"--net=/run/netns/" + m.hostName}, args...)...), ended: make(chan struct{})}
	p.Env = []string{"GOMAXPROCS=2", "CHECK_DIALS=/run/dials-" + m.hostName, "TSO_TLS=" + c.certificates(m)}
	if m.isServer() { // As in deploy/systemd/tso-serve.service. A build that keeps nothing there ignores it.
		check(os.MkdirAll(m.data(), 0o700))
		p.Env = append(p.Env, "TSO_DATA="+m.data())
	}
	if stdout != nil { // A load, which must keep time while a backlog drains.
		p.Env = append(p.Env, "GOMAXPROCS=4", "GOGC=400")
	}
	p.Stdout, p.Stderr = cmp.Or(stdout, log), log
	check(p.Start())
	go func() {
		err := p.Wait()
		c.expect(noCrash, p.doomed.Load(), "%s ended by itself (%v); see %[1]s.log", logName, err)
		close(p.ended)
	}()
	return p
}

func (p *process) end(signal syscall.Signal) {
	p.doomed.Store(true)
	p.Process.Signal(signal)
}

// boot starts those of some members and servers that are not running, with their usual command lines.
func (c *cluster) boot(machines ...*machine) { c.bootWith(c.members, machines...) }

// bootWith is boot, with command lines that name some members.
func (c *cluster) bootWith(store []*machine, machines ...*machine) {
	machines = those(machines, func(m *machine) bool { return m.stopped })
	for _, m := range machines {
		m.off = false
	}
	c.applyRules()
	for _, m := range machines {
		args := []string{c.tso(m), "serve", "--listen", m.address, "--store", addresses(store), "--zone", m.zone, "--forward-above", "200"}
		if m.isMember() {
			peers := addresses(append(except(store, m), m))
			args = append([]string{c.tso(m), "store", "--listen", m.address, "--peers", peers, "--data", m.data()}, c.storeFlags...)
			if c.Lease {
				args = append(args, "--lease", "3s")
			}
		}
		for _, file := range filesOf(m) {
			m.dials.noteSynced(file)
		}
		if !c.TLS {
			args = append(args, "--insecure")
		}
		m.process = c.launch(m, m.name, nil, args...)
		if m.forgot {
			go c.watchCatchUp(m, m.process)
		}
	}
	c.note("started", machines, func(m *machine) { m.stopped = false })
}

// watchCatchUp counts a member with a replaced disk toward the majority again, once it says that it is ready.
func (c *cluster) watchCatchUp(m *machine, p *process) {
	for ; !p.doomed.Load(); time.Sleep(100 * time.Millisecond) {
		if c.ready(m) {
			c.note("ready again:", []*machine{m}, func(m *machine) { m.forgot = m.forgot && p.doomed.Load() })
			c.expect(catchesUp, true, "")
			return
		}
	}
}

// get returns a process's answer to an HTTP GET, and whether that is 200.
func (c *cluster) get(m *machine, path string) (text string, ok bool) {
	client, scheme := httpClient(clientTLS(c.certificates(nil)), time.Second)
	defer client.CloseIdleConnections()
	response, err := client.Get(scheme + m.address + path)
	if err != nil {
		return err.Error(), false
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return strings.TrimSpace(string(body)), response.StatusCode == 200
}

func (c *cluster) ready(m *machine) bool { _, ok := c.get(m, "/readyz"); return ok }

func (c *cluster) whyUnready(m *machine) string { text, _ := c.get(m, "/readyz"); return text }

func (c *cluster) forwards(m *machine) bool {
	metrics, _ := c.get(m, "/metrics")
	return strings.Contains(metrics, "\ntso_server_busy_tenants 1")
}

// await returns those machines that are still not ready after a time.
func (c *cluster) await(limit time.Duration, machines ...*machine) []*machine {
	until(limit, func() bool {
		machines = those(machines, func(m *machine) bool { return !c.ready(m) })
		return len(machines) == 0
	})
	return machines
}

func (c *cluster) agentAddresses() (all []string) {
	for i := range c.agents {
		all = append(all, fmt.Sprint("127.0.0.1:", 7200+i))
	}
	return all
}

func (c *cluster) startAgents() {
	for _, m := range c.clients {
		m.agents = nil
		for _, address := range c.agentAddresses() {
			args := []string{c.tso(m), "agent", "--listen", address, "--store", addresses(c.members), "--zone", m.zone}
			m.agents = append(m.agents, c.launch(m, m.name+"-agents", nil, args...))
		}
	}
	c.note("started the agents of", c.clients, func(*machine) { c.agentsStopped = false })
}

func (c *cluster) killAgents() {
	c.note("kill the agents of", c.clients, func(*machine) { c.agentsStopped = true })
	for _, m := range c.clients {
		for _, p := range m.agents {
			p.end(syscall.SIGKILL)
			<-p.ended
		}
	}
}

func (c *cluster) startLoad() {
	c.startAgents()
	var outputs []*os.File
	for _, m := range c.clients {
		c.loads++
		config := loadConfig{
			Machine: m.name, Zone: m.zone, Origin: c.origin, Seed: c.Seed<<8 + uint64(c.loads),
			Store: strings.Split(addresses(c.members), ","), AllMembers: strings.Split(addresses(c.everMembers()), ","),
			Servers: strings.Split(addresses(c.servers), ","), Agents: c.agentAddresses(), Certificates: c.certificates(m),
			Tenants: c.groups * tenantsPerGroup, GoClients: c.goClients, RecordTo: filepath.Join(c.Dir, fmt.Sprintf("calls-%d.jsonl", c.loads)),
			OnlyUDP: c.onlyUDP,
		}
		if c.careful {
			config.Careful, config.Cluster = true, c.status().Store.Cluster
		}
		r, w, err := os.Pipe()
		check(err)
		m.process = c.launch(m, m.name, w, c.program("outside"), "load", string(must(json.Marshal(config))))
		w.Close()
		outputs = append(outputs, r)
	}
	for _, r := range outputs {
		r.SetReadDeadline(time.Now().Add(30 * time.Second))
		_, err := bufio.NewReader(r).ReadString('\n')
		require(err == nil, "the load did not start: %v", err)
	}
	c.note("started the load of", c.clients, func(m *machine) { m.stopped, m.barred = false, false })
}

func (c *cluster) stopLoad(signal syscall.Signal) {
	c.logf("stop the load")
	for _, m := range c.clients {
		m.process.end(signal)
	}
	for _, m := range c.clients {
		<-m.process.ended
		c.expect(noCrash, m.process.ProcessState.Success(), "the clients of %s crashed; see %[1]s.log", m.name)
	}
	c.killAgents()
}

func (c *cluster) readCalls() {
	for _, path := range must(filepath.Glob(filepath.Join(c.Dir, "calls-*.jsonl"))) {
		for in := json.NewDecoder(bufio.NewReader(must(os.Open(path)))); ; {
			var one call
			if in.Decode(&one) != nil { // Only a load that has crashed leaves half a line.
				break
			}
			c.calls = append(c.calls, one)
		}
	}
}

const tenantsPerGroup = 20

// play runs the episode from the cluster's first start to the end of the load. If a step fails that the episode
// depends on, play says why; what was recorded until then is still judged.
func (c *cluster) play() (failure string) {
	defer func() {
		if why := recover(); why != nil {
			failure = fmt.Sprint(why)
			c.logf("the episode failed: %v\n%s", why, debug.Stack())
		}
		if c.loads > 0 {
			c.resume(c.clients...)
			c.stopLoad(syscall.SIGTERM)
			c.readCalls()
		}
	}()
	c.boot(c.nodes()...)
	unready := c.await(30*time.Second, c.nodes()...)
	require(len(unready) == 0, "the cluster did not form: %v are not ready", names(unready))
	c.initialize()
	c.vacateSeat()
	c.startLoad()
	go c.takeSamples()
	if !c.noOperator {
		c.startOperator()
	}
	time.Sleep(3 * time.Second)
	if slices.ContainsFunc(c.servers, c.forwards) {
		c.expect(forwarded, true, "")
	}
	c.awaitFullLease()
	c.script(c)
	c.mend()
	c.stopOperator()
	time.Sleep(time.Second)
	c.look()
	return ""
}

// vacateSeat removes the last member if the shape has three or five, which can form no store by themselves.
func (c *cluster) vacateSeat() {
	for _, m := range c.members[c.Members:] {
		m.process.doomed.Store(true)
		c.addOrRemove(m, "", func() {})
		c.kill(m)
	}
}

// awaitFullLease waits out the 10 s after a start or a failure in which `--lease 3s` gives only 1 s.
func (c *cluster) awaitFullLease() {
	if c.Lease {
		time.Sleep(9 * time.Second)
	}
}

// mend ends every fault but wrong wall clocks, and expects the cluster to recover by itself.
func (c *cluster) mend() {
	c.heal()
	c.mendDisks(c.nodes()...)
	c.resume(c.all...)
	running := those(c.nodes(), func(m *machine) bool { return !m.retired })
	c.boot(running...)
	unready := c.await(30*time.Second, running...)
	c.expect(noCrash, len(unready) == 0, "%v were not ready 30 s after the last fault: %q", names(unready), each(unready, c.whyUnready))
	for _, m := range those(unready, func(m *machine) bool { return m.forgot }) {
		c.expect(catchesUp, false, "%s did not catch up", m.name)
	}
	whole := until(30*time.Second, func() bool {
		s := c.takeSample()
		for _, g := range s.groups {
			if g.Primary == "" || len(g.Members) != 3 {
				return false
			}
		}
		return s.groups != nil
	})
	c.expect(threeServers, whole, "30 s after the last fault, not every group has a primary and two standbys")
}

func (c *cluster) nodes() []*machine { return slices.Concat(c.members, c.servers) }

// everMembers returns the members of the past, the present and the future.
func (c *cluster) everMembers() []*machine {
	c.mu.Lock()
	defer c.mu.Unlock()
	return those(c.all, func(m *machine) bool { return m.isMember() && !m.foreign })
}

func (c *cluster) machine(nameOrAddress string) *machine {
	return those(c.all, func(m *machine) bool { return m.name == nameOrAddress || m.address == nameOrAddress })[0]
}

func those[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !keep(one) })
}

func except(all []*machine, some ...*machine) []*machine {
	return those(all, func(m *machine) bool { return !slices.Contains(some, m) })
}

func each[T, U any](all []T, of func(T) U) (out []U) {
	for _, one := range all {
		out = append(out, of(one))
	}
	return out
}

func names(machines []*machine) []string {
	return each(machines, func(m *machine) string { return m.name })
}

// addresses is in order, because a new store's members compare their --peers.
func addresses(machines []*machine) string {
	return strings.Join(slices.Sorted(slices.Values(each(machines, func(m *machine) string { return m.address }))), ",")
}

func until(limit time.Duration, done func() bool) bool {
	for began := now(); !done(); time.Sleep(100 * time.Millisecond) {
		if now()-began > limit {
			return false
		}
	}
	return true
}

func run(input, program string, args ...string) {
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	require(err == nil, "%s %v: %v\n%s", program, args, err, out)
}

// require, check and must are for the harness's own failures, which make a run invalid.
func require(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}

func check(err error) { require(err == nil, "%v", err) }

func must[T any](value T, err error) T {
	check(err)
	return value
}
