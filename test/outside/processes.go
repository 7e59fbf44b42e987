package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// This file starts members and servers, and asks them how they are.

type process struct {
	*exec.Cmd
	ended  chan struct{}
	doomed atomic.Bool // The harness expects it to end.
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
		"--servers", addresses(slices.Concat(c.servers, c.eastServers)), "--operator", "op", "--client", "c1", "--client", "c2", "--client", "c3")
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
	p.Env = []string{"GOMAXPROCS=2", "CHECK_DIALS=/run/dials-" + m.hostName, "TSO_TLS=" + c.certificates(m), "TSO_TRUST_LOCAL_USERS=true"}
	if m.isServer() { // As in deploy/systemd/tso-serve.service. A build that keeps nothing there ignores it.
		check(os.MkdirAll(m.data(), 0o700))
		p.Env = append(p.Env, "TSO_DATA="+m.data())
	}
	if m.isMember() && c.memberCores != 0 {
		p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", c.memberCores))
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
		store := map[bool][]*machine{false: store, true: c.eastMembers}[m.east]
		args := []string{c.tso(m), "serve", "--listen", m.address, "--store", addresses(store), "--zone", m.zone, "--forward-above", "200"}
		if m.isMember() {
			peers := addresses(append(except(store, m), m))
			args = append([]string{c.tso(m), "store", "--listen", m.address, "--peers", peers, "--data", m.data()}, c.storeFlags...)
			if c.Lease {
				args = append(args, "--lease", "3s")
			}
		}
		if c.dialled {
			syncAll(m)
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

// metric returns the sum of a metric over some machines.
func (c *cluster) metric(name string, machines ...*machine) (sum float64) {
	for _, m := range machines {
		metrics, _ := c.get(m, "/metrics")
		_, rest, _ := strings.Cut(metrics, "\n"+name+" ")
		var value float64
		_, err := fmt.Sscan(rest, &value)
		require(err == nil, "%s gives no %s", m.name, name)
		sum += value
	}
	return sum
}

// await returns those machines that are still not ready after a time.
func (c *cluster) await(limit time.Duration, machines ...*machine) []*machine {
	until(limit, func() bool {
		machines = those(machines, func(m *machine) bool { return !c.ready(m) })
		return len(machines) == 0
	})
	return machines
}
