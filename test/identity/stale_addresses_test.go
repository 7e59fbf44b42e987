package identity

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/lacking"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// neighbours are two clusters without TLS. Tenant 1 is an hour ahead in ours, so that a timestamp from the other goes back.
type neighbours struct {
	*rig.Rig
	other  *rig.Rig
	before uint64
}

func startNeighbours(t *testing.T) neighbours {
	n := neighbours{Rig: &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}, other: &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{}), T: t}}
	n.Operate("init --groups 1 --tenants 2")
	n.other.Operate("init --groups 1 --tenants 2")
	n.Operate("tenant advance 1 --to %d", n.Get(1)+rig.Hour)
	n.before = n.Get(1)
	return n
}

// newCallers are the ways to start from a list of addresses, and perhaps an ID, and get a timestamp of tenant 1. Each
// returns zero if it gets none in time.
func (n neighbours) newCallers(addresses []string, id uint64) map[string]func(context.Context) uint64 {
	list, flags, env := strings.Join(addresses, ","), []string{}, "TSO_CLUSTER="
	if id != 0 {
		flags, env = []string{fmt.Sprintf("--cluster=%016x", id)}, fmt.Sprintf("TSO_CLUSTER=%016x", id)
	}
	number := func(text string) (first uint64) { fmt.Sscan(text, &first); return first }
	library := func(options ...tso.Option) func(context.Context) uint64 {
		return func(ctx context.Context) uint64 {
			client, err := tso.Dial(ctx, addresses, append(options, tso.WithCluster(id))...)
			n.Must(err)
			defer client.Close()
			ts, _ := client.Next(ctx, 1)
			return uint64(ts)
		}
	}
	callers := map[string]func(context.Context) uint64{
		"a Go client": library(), "a Go client on streams": library(tso.WithStreamsOnly()),
		"a command": func(ctx context.Context) uint64 { // It stands for a timestamp from the cluster that it reaches.
			said, err := n.Run(ctx, slices.Concat(rig.Words("status --json --store %s", list), flags)...)
			if err != nil {
				return 0
			}
			if theirs, _ := n.other.ClusterID(); strings.Contains(said, `"cluster":"`+theirs) {
				return n.other.Get(1)
			}
			return n.before + 1
		},
		"a server": func(ctx context.Context) uint64 {
			p := n.Servers()[0]
			p.Kill()
			p.Args = slices.DeleteFunc(p.Args, func(arg string) bool { return strings.HasPrefix(arg, "--cluster=") })
			p.Args[slices.Index(p.Args, "--store")+1] = list
			p.Args = append(p.Args, flags...)
			n.Must(p.Start())
			return rig.Post(ctx, "1", "", p.Address).First
		},
	}
	if _, err := exec.LookPath("python3"); err == nil {
		callers["examples/python"] = func(ctx context.Context) uint64 {
			python := exec.CommandContext(ctx, "env", env, "python3", "-B", "../../examples/python/tso_client.py", list)
			python.Stdin = strings.NewReader("1\n")
			out, _ := python.Output()
			return number(string(out))
		}
	}
	return callers
}

// allAreServed requires that every kind of new caller gets a timestamp from our cluster, in the promised time.
func (n neighbours) allAreServed(what string, addresses []string, id uint64) {
	n.T.Helper()
	for name, ask := range n.newCallers(addresses, id) {
		if got := ask(rig.Deadline(n.T, rig.Promise)); got <= n.before {
			n.T.Errorf("given %s, %s got %d, after %d", what, name, got, n.before)
		}
	}
}

// noneGoesOver requires that no kind of new caller gets a timestamp from the other cluster, however long it waits for ours.
func (n neighbours) noneGoesOver(what string, addresses []string, id uint64) {
	n.T.Helper()
	for name, ask := range n.newCallers(addresses, id) {
		if got := ask(rig.Deadline(n.T, rig.Stall)); got != 0 && got <= n.before {
			n.T.Errorf("given %s, %s went over to the other cluster: it got %d, after %d", what, name, got, n.before)
		}
	}
}

// aliases returns other names for some addresses than the ones that their processes advertise.
func aliases(addresses ...string) (names []string) {
	for _, address := range addresses {
		names = append(names, strings.Replace(address, "127.0.0.1", "localhost", 1))
	}
	return names
}

// silent are addresses at which nothing listens.
var silent = []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}

// The list was written for our cluster. All its addresses but one are former members', and most of those are now the other cluster's.
func TestOldAddressesLeadToTheirOwnClusterWhileOneOfThemAnswersAndNeverToAnother(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	n := startNeighbours(t)
	oldLine, first := n.Store(), n.Members()
	for _, p := range first[1:] {
		n.Must(n.ReplaceMember(rig.Deadline(t, rig.Patience), p))
	}
	n.allAreServed("one address that still answers", oldLine, 0)

	take := func(p *cluster.Process) {
		p.Args = []string{"store", "--listen", p.Address, "--peers", n.other.StoreFlag() + "," + p.Address, "--data", p.DataDir + "-taken"}
		n.Must(p.Start())
		n.other.Operate("member add %s", p.Address)
	}
	take(first[1])
	take(first[2])
	n.allAreServed("one address of ours, and two that the other cluster has taken", oldLine, 0)

	first[0].Pause()
	defer first[0].Resume()
	n.noneGoesOver("addresses at which only the other cluster answers", oldLine, 0)
	file := filepath.Join(t.TempDir(), "tso.backup")
	for _, command := range []string{"tenant delete 2", "backup " + file, "member overrule 127.0.0.1:1"} {
		if said, err := n.Run(rig.Deadline(t, rig.Patience), rig.Words("%s --timeout 3s --store %s", command, strings.Join(oldLine, ","))...); err == nil {
			t.Errorf("only the other cluster answers, and %q said: %s", command, said)
		}
	}
	client, err := tso.Dial(t.Context(), oldLine)
	n.Must(err)
	defer client.Close()
	if _, err := client.Next(rig.Deadline(t, rig.Stall), 1); !errors.Is(err, tso.ErrWrongCluster) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the client said %v; want it to wait, and then to blame the other cluster", err)
	}
	first[0].Resume()
	if got, err := client.Next(rig.Deadline(t, rig.Promise), 1); uint64(got) <= n.before {
		t.Errorf("our member is back, and the client got %d, %v", got, err)
	}
}

func TestListsWithMistakesOrAliasesLeadToTheirOwnCluster(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	n := startNeighbours(t)
	ours, theirs := n.Store(), n.other.Store()
	_, id := n.ClusterID()
	n.allAreServed("some of the members", ours[:2], 0)
	n.allAreServed("a mistyped address", slices.Concat(ours[:3], silent[:1]), 0)
	n.allAreServed("two of the other cluster's, among six", slices.Concat(ours[:4], theirs[:2]), 0)
	n.allAreServed("aliases, of which one is the other cluster's", aliases(ours[0], ours[1], theirs[0]), 0)
	n.allAreServed("three aliases, of which one answers", aliases(slices.Concat(ours[:1], silent[:2])...), 0)
	n.allAreServed("six aliases, of which three answer", aliases(slices.Concat(ours[:3], silent[:3])...), 0)
	n.allAreServed("an ID, and mostly the other cluster's addresses", slices.Concat(ours[:1], theirs), id)
}

func TestTieOrAnotherClustersIDChoosesNoCluster(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	n := startNeighbours(t)
	_, id := n.ClusterID()
	n.noneGoesOver("two addresses of each cluster", slices.Concat(n.Store()[:2], n.other.Store()[:2]), 0)
	n.noneGoesOver("our ID, and only the other cluster's addresses", n.other.Store(), id)
}

func TestOneStrayAliasChoosesNoClusterWhileTheOtherThreeAreSilent(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	n := startNeighbours(t)
	n.noneGoesOver("four aliases, of which only the other cluster's answers", aliases(slices.Concat(n.other.Store()[:1], silent[:3])...), 0)
}

// A member of the other cluster gives a client a ticket, with which the client's datagrams are of no use in its own.
func TestSharedAuthorityLeadsNobodyToAnotherCluster(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	r := &rig.Rig{Cluster: rig.StartCluster(t, cluster.Config{Secure: true}), T: t}
	dir := t.TempDir()
	r.Must(os.CopyFS(filepath.Join(dir, "certs"), os.DirFS(filepath.Join(r.Dir(), "certs"))))
	other, err := cluster.Start(rig.Deadline(t, rig.Patience), cluster.Config{Binary: rig.Binary, Dir: dir, Secure: true, Env: rig.Environment})
	r.Must(err)
	defer other.Close()
	r.Must(other.Init(rig.Deadline(t, rig.Patience), 1, 1))
	r.Operate("init --groups 1 --tenants 1")
	r.Operate("tenant advance 1 --to %d", r.Get(1)+rig.Hour)
	before := r.Get(1)

	list := strings.Join(slices.Concat(r.Store()[:2], other.Store()[:1]), ",")
	for range 12 {
		said, err := r.Run(rig.Deadline(t, rig.Promise), "get", "1", "--store", list)
		if got, _ := strconv.ParseUint(strings.TrimSpace(said), 10, 64); got <= before {
			t.Errorf("after %d, a new client got %q, %v", before, said, err)
		}
	}
}

func TestPlainCallsThatNameTheirClusterAreRefusedByAnother(t *testing.T) {
	t.Parallel()
	n := startNeighbours(t)
	hex, id := n.ClusterID()
	redirect := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(n.Store()[0], 1))
	if location := redirect.Header.Get("Location"); redirect.Status == http.StatusTemporaryRedirect && !strings.Contains(location, "cluster="+hex) {
		t.Errorf("a member of cluster %s redirected to %s", hex, location)
	}
	agent := n.other.StartAgent()
	for _, address := range []string{n.other.Servers()[0].Address, n.other.Store()[0], agent.Address} {
		if a := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(address, 1)+"?cluster="+hex); a.Status != http.StatusServiceUnavailable {
			t.Errorf("over HTTP, the other cluster's %s answered %+v", address, a)
		}
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		n.Must(err)
		defer conn.Close()
		got, err := tsov1.NewOracleClient(conn).Reserve(rig.Deadline(t, rig.Promise), &tsov1.ReserveRequest{Tenant: 1, Count: 1, Cluster: id})
		if status.Code(err) != codes.Unavailable {
			t.Errorf("over gRPC, the other cluster's %s answered %v, %v", address, got, err)
		}
	}
	stray := n.other.StartAgent("--cluster", hex)
	if a := rig.PostOnce(rig.Deadline(t, rig.Promise), rig.TimestampsURL(stray.Address, 1)); a.Status != http.StatusServiceUnavailable {
		t.Errorf("an agent with our ID and the other cluster's addresses answered %+v", a)
	}
}

// behindHAProxy gives the address of one of a balancer's servers to the other cluster, and then calls through the balancer.
func behindHAProxy(t *testing.T, withID bool) {
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		lacking.Skip(t, "haproxy is not installed, so examples/haproxy goes untested")
	}
	n := startNeighbours(t)
	var env []string
	if hex, _ := n.ClusterID(); withID {
		env = append(env, "CLUSTER="+hex)
	}
	balancer, retired := n.StartHAProxy(haproxy, env...), n.Servers()[0]
	_, err = retired.Terminate(rig.Deadline(t, rig.Patience))
	n.Must(err)
	retired.Args[slices.Index(retired.Args, n.StoreFlag())] = n.other.StoreFlag()
	n.Must(retired.Start())
	n.Must(retired.WaitReady(rig.Deadline(t, rig.Patience)))
	for range 100 { // For long enough that HAProxy checks the address several times.
		switch a := rig.Post(rig.Deadline(t, rig.Promise), "1", "", balancer); {
		case a.First == 0:
			t.Fatalf("a caller was not served: %+v", a)
		case a.First <= n.before:
			t.Fatalf("a caller went over to the other cluster: it got %d, after %d", a.First, n.before)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestHAProxyThatIsGivenTheIDUsesNoOtherClustersServer(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	behindHAProxy(t, true)
}

// In each case the caller hears just what it would if its settings were meant for the other cluster. Only an ID tells the two apart.
func TestCallersWithNoIDStayOutOfAClusterThatLooksLikeTheirOwn(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	goClientStays := func(t *testing.T, list func(theirs []string) []string) {
		n := startNeighbours(t)
		if got := n.newCallers(list(n.other.Store()), 0)["a Go client"](rig.Deadline(t, rig.Promise)); got != 0 && got <= n.before {
			t.Errorf("the client went over to the other cluster: it got %d, after %d", got, n.before)
		}
	}
	for name, test := range map[string]func(*testing.T){
		"balancer": func(t *testing.T) { behindHAProxy(t, false) },
		"most addresses taken": func(t *testing.T) {
			goClientStays(t, func(theirs []string) []string { return slices.Concat(theirs[:3], silent[:1]) })
		},
		"an alias taken": func(t *testing.T) {
			goClientStays(t, func(theirs []string) []string { return aliases(slices.Concat(theirs[:1], silent[:2])...) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !knownbug.Expect(t, `went over to the other cluster`) {
				test(t)
			}
		})
	}
}
