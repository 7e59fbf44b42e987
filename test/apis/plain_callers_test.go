package apis

import (
	order "encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// simplestClient is "the simplest correct client" of protocol.md. It keeps the rules that the page lists, and no others.
type simplestClient struct{ cluster uint64 }

func (c *simplestClient) get(t *testing.T, tenant uint64, servers []string) uint64 {
	for try := range 20 {
		datagram, id := make([]byte, 16+106), rand.Uint64()
		datagram[0], datagram[1], datagram[2] = 0xf6, 2, 1
		order.BigEndian.PutUint64(datagram[4:], c.cluster)
		order.BigEndian.PutUint64(datagram[16:], id)
		order.BigEndian.PutUint64(datagram[24:], tenant)
		order.BigEndian.PutUint32(datagram[36:], 1)
		datagram = order.BigEndian.AppendUint32(datagram, crc32.Checksum(datagram, crc32.MakeTable(crc32.Castagnoli)))
		conn, err := net.Dial("udp", servers[try%len(servers)])
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		_, _ = conn.Write(datagram)
		if n, _ := conn.Read(datagram); n >= 32 && order.BigEndian.Uint64(datagram[12:]) == id && datagram[20] == 1 {
			c.cluster = order.BigEndian.Uint64(datagram[4:])
			return order.BigEndian.Uint64(datagram[24:])
		}
	}
	t.Fatal("no server answers")
	return 0
}

// Promise 2. A server is retired by the book, and its machine or IP then goes to a server of another cluster.
func TestCallersThatKnewARetiredServerStayInTheirCluster(t *testing.T) {
	rig.NeedPython(t)
	t.Parallel()
	for name, taken := range map[string]bool{"control: the address stays unused": false, "another cluster takes the address": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, other := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Servers: 1}), T: t}, &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}
			ours.Operate("init --groups 1 --tenants 1")
			other.Operate("init --groups 1 --tenants 1")
			ours.Operate("tenant advance 1 --to %d", ours.Get(1)+rig.Hour)
			retired := ours.Primary(1)
			servers := []string{retired.Address}

			python := startExample(ours, "python3", "../../examples/python/tso_client.py", ours.StoreFlag())
			defer python.Process.Kill()
			golang, err := tso.Dial(dial.Unguarded(rig.Deadline(t, rig.Patience)), ours.Store())
			ours.Must(err)
			defer golang.Close()
			var simplest simplestClient
			callers := map[string]func() uint64{
				"examples/python":                func() uint64 { fmt.Fprintln(python.in, 1); return python.number() },
				"protocol.md's simplest client":  func() uint64 { return simplest.get(t, 1, servers) },
				"the Go client, for comparison,": func() uint64 { v, _ := golang.Next(rig.Deadline(t, rig.Promise), 1); return uint64(v) },
			}
			var before uint64
			for _, ask := range callers {
				before = max(before, ask())
			}

			successor, err := ours.AddServer(rig.Deadline(t, rig.Patience))
			ours.Must(err)
			servers = append(servers, successor.Address)
			_, err = retired.Terminate(rig.Deadline(t, rig.Patience))
			ours.Must(err)
			ours.Operate("server remove %s", retired.Address)
			if taken {
				retired.Args[slices.Index(retired.Args, ours.StoreFlag())] = other.StoreFlag()
				ours.Must(retired.Start())
				ours.Must(retired.WaitReady(rig.Deadline(t, rig.Patience)))
			}
			for name, ask := range callers {
				if after := ask(); after <= before {
					t.Errorf("after %d, %s got %d, which is %v earlier", before, name, after, tso.Timestamp(before).Time().Sub(tso.Timestamp(after).Time()))
				}
			}
		})
	}
}

// Promise 4, for the example that api.md calls "a whole client". Two members of five are silent, and nothing else is wrong.
func TestPythonClientIsServedInTimeBesideSilentMembers(t *testing.T) {
	rig.LongTest(t)
	rig.NeedPython(t)
	const program = `
import concurrent.futures, sys, time
sys.path.insert(0, "../../examples/python")
sys.dont_write_bytecode = True
import tso_client
def wait(_):
    began = time.monotonic()
    tso_client.Client(sys.argv[1].split(",")).reserve(1)
    return time.monotonic() - began
waits = list(concurrent.futures.ThreadPoolExecutor(400).map(wait, range(12000)))
print(sum(w > 10 for w in waits), "of", len(waits), "calls took over 10 s; the longest took %.1f s" % max(waits))`
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Members: 6, Lease: time.Second}), T: t}
	r.Operate("init --groups 1 --tenants 1")
	for _, p := range rig.Without(r.Members(), r.Leader())[:2] {
		p.Pause()
	}
	out, err := exec.CommandContext(rig.Deadline(t, 3*rig.Patience), "python3", "-c", program, r.StoreFlag()).CombinedOutput()
	if t.Log(string(out)); err != nil || !strings.HasPrefix(string(out), "0 of") {
		t.Fail()
	}
}

// The seed is one with which a client that drew a member for each attempt would draw the silent one nine times.
func TestLateThePythonExampleGetsRoundASilentMember(t *testing.T) {
	rig.NeedPython(t)
	const script = `
import itertools, random, sys, time
sys.path.insert(0, "../../examples/python")
import tso_client
members = sys.argv[1:]
def unlucky(seed):
    random.seed(seed)
    return all(random.choice(members) == members[0] for _ in range(9))
random.seed(next(filter(unlucky, itertools.count())))
began = time.monotonic()
tso_client.Client(members).reserve(1)
print(f"served in {time.monotonic() - began:.1f} s")
sys.exit(time.monotonic() - began > 10)`
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Groups: 1, Idle: true})
	r.Members()[0].Pause()
	out, err := exec.Command("python3", append([]string{"-B", "-c", script}, r.Store()...)...).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fail()
	}
}
