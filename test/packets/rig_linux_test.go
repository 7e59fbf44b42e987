// test/packets/rig_linux_test.go
package packets

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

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
	patience = 90 * time.Second

	tailLines = 12
)

// A host listens at 10.0.0.h, and is known as 10.1.0.h, which is routed to a TUN device. The test reads each packet there,
// swaps the two prefixes, which changes no checksum, and writes it back.
type host byte

func (h host) address() string { return fmt.Sprintf("10.1.0.%d:7001", h) }
func (h host) listen() string  { return fmt.Sprintf("10.0.0.%d:7001", h) }

// weather is what the network does. No packet overtakes another on its path, except by jitter.
type weather struct {
	delay time.Duration
	// storeDelay is added between the servers and the store's members.
	storeDelay time.Duration
	// memberJitter is the longest of the random delays that are added between members.
	memberJitter time.Duration

	loss float64
}

type shape struct {
	groups, tenants int
	memberFlags     []string
}

type rig struct {
	*testing.T
	shape
	binary           string
	members, servers []host
	processes        map[host]*cluster.Process
	weather          atomic.Pointer[weather]
	client           *tso.Client
}

// start returns nil if the caller must return at once: see faulty.OwnNetwork.
func start(t *testing.T, s shape) *rig {
	if !faulty.OwnNetwork(t) {
		return nil
	}
	s.groups, s.tenants = cmp.Or(s.groups, 3), cmp.Or(s.tenants, 30)
	r := &rig{T: t, shape: s, members: []host{11, 12, 13, 14}, servers: []host{21, 22, 23}, processes: map[host]*cluster.Process{}}
	dir := t.TempDir()
	binary, err := built.TSO(t.TempDir(), false)
	if err != nil {
		t.Fatal(err)
	}
	r.binary = binary
	t.Chdir(dir)
	r.set(weather{})
	r.relay()
	for _, h := range r.all() {
		r.run("ip", "address", "add", fmt.Sprintf("10.0.0.%d/32", h), "dev", "tun0")
		r.layOut(h)
	}
	r.start(r.all()...)
	r.awaitReady(r.all()...)
	r.operate("init", "--groups", fmt.Sprint(s.groups), "--tenants", fmt.Sprint(s.tenants))
	r.client = r.dial()
	r.owes(r.client, "the start")
	return r
}

func (r *rig) all() []host { return slices.Concat(r.members, r.servers) }

func join(hosts []host) string {
	var addresses []string
	for _, h := range hosts {
		addresses = append(addresses, h.address())
	}
	return strings.Join(addresses, ",")
}

func (r *rig) set(w weather) { r.weather.Store(&w) }

func (r *rig) relay() {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		lacking.Skip(r, "cannot open a TUN device: %v", err)
	}
	request := assert.Must(unix.NewIfreq("tun0"))
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	assert.NoError(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tun := os.NewFile(uintptr(fd), "tun0")
	r.Cleanup(func() { tun.Close() })
	r.run("ip", "link", "set", "tun0", "up", "txqueuelen", "20000")
	r.run("ip", "address", "add", "10.0.0.1/32", "dev", "tun0")
	r.run("ip", "route", "add", "10.1.0.0/24", "dev", "tun0", "src", "10.0.0.1", "congctl", "cubic")

	type held struct {
		data []byte
		due  time.Time
	}
	line, storeLine := make(chan held, 1<<16), make(chan held, 1<<16)
	for _, line := range []chan held{line, storeLine} {
		go func() {
			for h := range line {
				time.Sleep(time.Until(h.due))
				tun.Write(h.data)
			}
		}()
	}
	serverToMember := func(a, b byte) bool {
		return slices.Contains(r.servers, host(a)) && slices.Contains(r.members, host(b))
	}
	go func() {
		defer close(line)
		defer close(storeLine)
		for buffer := make([]byte, 2000); ; {
			n, err := tun.Read(buffer)
			if err != nil {
				return
			}
			if n < 20 || buffer[0]>>4 != 4 {
				continue
			}
			from, to, w := buffer[15], buffer[19], r.weather.Load()
			if from != to && rand.Float64() < w.loss {
				continue
			}
			buffer[13], buffer[17] = buffer[17], buffer[13]
			data, betweenMembers := slices.Clone(buffer[:n]), slices.Contains(r.members, host(from)) && slices.Contains(r.members, host(to))
			switch {
			case w.storeDelay > 0 && (serverToMember(from, to) || serverToMember(to, from)):
				storeLine <- held{data, time.Now().Add(w.delay + w.storeDelay)}
			case w.memberJitter > 0 && betweenMembers:
				time.AfterFunc(w.delay+rand.N(w.memberJitter), func() { tun.Write(data) })
			default:
				line <- held{data, time.Now().Add(w.delay)}
			}
		}
	}()
}

func (r *rig) layOut(h host) {
	p := &cluster.Process{Name: fmt.Sprint("host-", h), Address: h.listen(), LogPath: fmt.Sprint(h, ".log"), Binary: r.binary, Env: []string{}}
	p.Args = []string{"serve", "--store", join(r.members), "--data", p.Name}
	if slices.Contains(r.members, h) {
		p.Args = append([]string{"store", "--peers", join(r.members), "--data", p.Name}, r.memberFlags...)
	}
	p.Args = append(p.Args, "--listen", h.listen(), "--advertise", h.address(), "--insecure")
	r.processes[h] = p
	r.Cleanup(func() {
		p.Kill()
		if log := p.Log(); strings.Contains(log, "\ngoroutine ") {
			r.Errorf("%v crashed:\n%s", p, log)
		} else if r.Failed() {
			r.Logf("the log of %v ends:\n%s", p, p.LogTail(tailLines))
		}
	})
}

func (r *rig) start(hosts ...host) {
	for _, h := range hosts {
		assert.NoError(r.processes[h].Start())
	}
}

func (r *rig) kill(hosts ...host) {
	for _, h := range hosts {
		r.processes[h].Kill()
	}
}

func (r *rig) awaitReady(hosts ...host) {
	r.Helper()
	for _, h := range hosts {
		if err := r.processes[h].WaitReady(r.within(patience)); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *rig) run(command string, args ...string) string {
	r.Helper()
	out, err := exec.Command(command, args...).CombinedOutput()
	if err != nil {
		r.Fatalf("%s %s: %v\n%s", command, args, err, out)
	}
	return string(out)
}

func (r *rig) operate(args ...string) string {
	r.Helper()
	return r.run(r.binary, append(args, "--store", join(r.members))...)
}

// named returns the host whose address follows a key in a command's JSON.
func (r *rig) named(key string, command ...string) host {
	r.Helper()
	out := r.operate(append(command, "--json")...)
	_, rest, _ := strings.Cut(out, `"`+key+`":`)
	var h host
	if _, err := fmt.Sscanf(strings.TrimSpace(rest), `"10.1.0.%d:`, &h); err != nil {
		r.Fatalf("no %s in %.500s", key, out)
	}
	return h
}

func (r *rig) primary() host { return r.named("primary", "group", "show", "1") }

func (r *rig) dial() *tso.Client {
	client := assert.Must(tso.Dial(dial.Unguarded(r.Context()), strings.Split(join(r.members), ",")))
	r.Cleanup(func() { client.Close() })
	return client
}

func (r *rig) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	r.Cleanup(cancel)
	return ctx
}

// wait asks for the first six tenants at once, and returns how long the last answer took.
func (r *rig) wait(client *tso.Client, limit time.Duration) (took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	var asking sync.WaitGroup
	began, errs := time.Now(), make([]error, 6)
	for i := range errs {
		asking.Go(func() { _, errs[i] = client.Next(ctx, tso.TenantID(i+1)) })
	}
	asking.Wait()
	return time.Since(began).Round(time.Millisecond), cmp.Or(errs...)
}

// owes fails the test unless those tenants are served within the promise, counted from now.
func (r *rig) owes(client *tso.Client, after string) {
	r.Helper()
	took, err := r.wait(client, time.Minute)
	r.judge(took, err, after)
}

// owesThroughout asks again and again, and holds every call to the promise.
func (r *rig) owesThroughout(client *tso.Client, length time.Duration, after string) {
	r.Helper()
	var longest time.Duration
	var err error
	for began := time.Now(); time.Since(began) < length && err == nil; time.Sleep(20 * time.Millisecond) {
		var took time.Duration
		took, err = r.wait(client, time.Minute)
		longest = max(longest, took)
	}
	r.judge(longest, err, after)
}

func (r *rig) judge(took time.Duration, err error, after string) {
	r.Helper()
	switch {
	case err != nil:
		r.Errorf("after %s: NOT SERVED in %v: %v", after, took, err)
	case took > promise:
		r.Errorf("after %s: LATE, served in %v", after, took)
	default:
		r.Logf("after %s: served in %v", after, took)
	}
}
