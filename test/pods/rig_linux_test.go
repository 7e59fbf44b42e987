package pods

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/faulty"
	"github.com/ledgerline/tso/internal/lab/lacking"
)

const (
	promise  = 10 * time.Second
	patience = 45 * time.Second
	tenants  = 30
	port     = "7001"
)

var members, servers = []string{"store-0", "store-1", "store-2", "store-3"}, []string{"server-0", "server-1", "server-2"}

// rig is a running cluster, its DNS, and a client.
type rig struct {
	*testing.T
	dir, binary string
	secure      bool
	pods        map[string]*cluster.Process
	ips         map[string]netip.Addr
	lastIP      netip.Addr

	cached  atomic.Pointer[map[string]netip.Addr] // What DNS answers. It changes only in expireDNS.
	queries atomic.Int64
	lookups atomic.Int64 // The queries of this process, and so of the client.

	client *tso.Client
	mu     sync.Mutex
	latest map[tso.TenantID]tso.Timestamp
}

func address(pod string) string { return pod + ".tso.test:" + port }

func addresses(pods []string) (all []string) {
	for _, pod := range pods {
		all = append(all, address(pod))
	}
	return all
}

// start returns nil if the caller must return at once: see faulty.OwnNetwork.
func start(t *testing.T, secure bool) *rig {
	if !faulty.OwnNetwork(t) {
		return nil
	}
	r := &rig{
		T: t, dir: t.TempDir(), secure: secure, pods: map[string]*cluster.Process{}, ips: map[string]netip.Addr{},
		lastIP: netip.MustParseAddr(faulty.BridgeHost), latest: map[tso.TenantID]tso.Timestamp{},
	}
	binary, err := built.TSO(t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	r.binary = binary
	t.Chdir(r.dir)
	r.serveDNS()
	r.run(r.binary, "cert", "--members", strings.Join(addresses(members), ","), "--servers", strings.Join(addresses(servers), ","), "--operator", "alice")
	all := append(members[:len(members):len(members)], servers...)
	for _, pod := range all {
		r.ips[pod] = r.newIP()
	}
	r.expireDNS()
	for _, pod := range all {
		r.startPod(pod)
	}
	r.awaitReady(all...)
	r.operate("init", "--groups", "3", "--tenants", fmt.Sprint(tenants))

	var options []tso.Option
	if secure {
		options = append(options, tso.WithCertificates("certs/operator-alice"))
	}
	r.client = assert.Must(tso.Dial(dial.Unguarded(t.Context()), addresses(members), options...))
	t.Cleanup(func() { r.client.Close() })
	r.servesAll()
	return r
}

func (r *rig) run(command string, args ...string) string {
	r.Helper()
	out, err := exec.Command(command, args...).CombinedOutput()
	if err != nil {
		r.Fatalf("%s %s: %v\n%s", command, args, err, out)
	}
	return string(out)
}

// operate runs an operator's command.
func (r *rig) operate(args ...string) string {
	r.Helper()
	if r.secure {
		args = append(args, "--tls", "certs/operator-alice")
	}
	return r.run(r.binary, append(args, "--store", strings.Join(addresses(members), ","))...)
}

func (r *rig) newIP() netip.Addr {
	r.lastIP = r.lastIP.Next()
	r.run("ip", "address", "add", r.lastIP.String()+"/32", "dev", "lo")
	return r.lastIP
}

// startPod starts a process at its present IP. The lease is fixed, so that a busy machine causes no failover.
func (r *rig) startPod(pod string) {
	store, role := strings.Join(addresses(members), ","), "server"
	p := &cluster.Process{Name: pod, Address: net.JoinHostPort(r.ips[pod].String(), port), LogPath: pod + ".log", Binary: r.binary}
	p.Args, p.Env = []string{"serve", "--store", store, "--data", r.TempDir()}, []string{"GODEBUG=netdns=go"}
	if strings.HasPrefix(pod, "store") {
		p.Args, role = []string{"store", "--peers", store, "--data", pod, "--lease", "1s"}, "store"
	}
	p.Args = append(p.Args, "--listen", p.Address, "--advertise", address(pod), "--insecure")
	if r.secure {
		p.Args[len(p.Args)-1] = fmt.Sprintf("--tls=certs/%s-%s.tso.test-%s", role, pod, port)
	}
	assert.NoError(p.Start())
	r.pods[pod] = p
	r.Cleanup(func() {
		p.Kill()
		if r.Failed() && r.pods[pod] == p {
			r.Logf("the log of %v ends:\n%s", p, p.LogTail(25))
		}
	})
}

func (r *rig) stopPod(pod string) {
	assert.Must(r.pods[pod].Terminate(r.within(patience)))
}

// replacePod stops a process, leaves its IP dead, and starts it at a new one.
func (r *rig) replacePod(pod string) {
	r.stopPod(pod)
	r.run("ip", "address", "delete", r.ips[pod].String()+"/32", "dev", "lo")
	r.ips[pod] = r.newIP()
	r.startPod(pod)
}

func (r *rig) awaitReady(pods ...string) {
	r.Helper()
	for _, pod := range pods {
		if err := r.pods[pod].WaitReady(r.within(patience)); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *rig) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	r.Cleanup(cancel)
	return ctx
}

// servesAll asks for each tenant in turn, and returns the longest wait.
func (r *rig) servesAll() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), promise)
	defer cancel()
	for tenant := tso.TenantID(1); tenant <= tenants; tenant++ {
		began := time.Now()
		value, err := r.client.Next(ctx, tenant)
		if err != nil || value <= r.latest[tenant] {
			r.Errorf("after %d, tenant %d got %d, %v", r.latest[tenant], tenant, value, err)
			break
		}
		r.latest[tenant], longest = value, max(longest, time.Since(began))
	}
	return longest
}

// load asks for every tenant again and again, until stop is called.
func (r *rig) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		var longest time.Duration
		for ; ctx.Err() == nil && !r.Failed(); time.Sleep(5 * time.Millisecond) {
			longest = max(longest, r.servesAll())
		}
		r.Log("the longest wait was", longest)
	})
	return func() { cancel(); running.Wait() }
}

// expireDNS brings DNS up to date.
func (r *rig) expireDNS() { r.cached.Store(new(maps.Clone(r.ips))) }

// serveDNS makes this process the name server of every process in the test.
func (r *rig) serveDNS() {
	assert.NoError(os.WriteFile("resolv.conf", []byte("nameserver "+faulty.BridgeHost+"\n"), 0o644))
	if err := syscall.Mount("resolv.conf", "/etc/resolv.conf", "", syscall.MS_BIND, ""); err != nil {
		lacking.Skip(r, "cannot replace resolv.conf: %v", err)
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(_ context.Context, network, server string) (net.Conn, error) {
		r.lookups.Add(1)
		return net.Dial(network, server)
	}}
	socket := assert.Must(net.ListenPacket("udp", faulty.BridgeHost+":53"))
	r.Cleanup(func() { socket.Close() })
	r.expireDNS()
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := socket.ReadFrom(packet)
			var m dnsmessage.Message
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			r.queries.Add(1)
			q := m.Questions[0]
			ip, found := (*r.cached.Load())[strings.TrimSuffix(q.Name.String(), ".tso.test.")]
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			if found && q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: ip.As4()}}}
			}
			socket.WriteTo(assert.Must(m.Pack()), from)
		}
	}()
}
