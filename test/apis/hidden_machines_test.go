package apis

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// attempt asks one process once, for tenant 1. It returns whether it was served, or else where it was redirected, if anywhere.
type attempt func(ctx context.Context, address string) (served bool, redirect string)

func httpAttempt(*testing.T) attempt {
	return func(ctx context.Context, address string) (bool, string) {
		a := rig.PostOnce(ctx, rig.TimestampsURL(address, 1))
		if to, err := url.Parse(a.Header.Get("Location")); err == nil && a.Status == http.StatusTemporaryRedirect {
			return false, to.Host
		}
		return a.Status == http.StatusOK, ""
	}
}

// keptChannels keeps one channel for each address, with gRPC's default options.
func keptChannels(t *testing.T) func(address string) tsov1.OracleClient {
	channels := map[string]tsov1.OracleClient{}
	return func(address string) tsov1.OracleClient {
		if channels[address] == nil {
			conn := assert.Must(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials())))
			t.Cleanup(func() { conn.Close() })
			channels[address] = tsov1.NewOracleClient(conn)
		}
		return channels[address]
	}
}

func streamAttempt(t *testing.T) attempt {
	channel := keptChannels(t)
	return func(ctx context.Context, address string) (bool, string) {
		stream, err := channel(address).ReserveStream(ctx)
		if err != nil || stream.Send(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1}) != nil {
			return false, ""
		}
		reply, _ := stream.Recv()
		if reply.GetVerdict() == tsov1.Verdict_VERDICT_REDIRECTED && len(reply.Route.GetMembers()) > 0 {
			return false, reply.Route.Members[0]
		}
		return reply.GetVerdict() == tsov1.Verdict_VERDICT_ISSUED, ""
	}
}

func grpcAttempt(t *testing.T) attempt {
	channel := keptChannels(t)
	return func(ctx context.Context, address string) (bool, string) {
		_, err := channel(address).Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
		for _, detail := range status.Convert(err).Details() {
			if route, ok := detail.(*tsov1.Route); ok {
				return false, route.Members[0]
			}
		}
		return err == nil, ""
	}
}

// searcher does what docs/api.md says: it keeps a server while that answers, and otherwise asks the store's members in turn.
type searcher struct {
	try     attempt
	timeout time.Duration
	members []string
	turn    int
	kept    string
}

// call returns how long an answer took, or the limit.
func (c *searcher) call(limit time.Duration) time.Duration {
	began := time.Now()
	for time.Since(began) < limit {
		if c.kept == "" {
			c.turn++
			c.kept = c.members[c.turn%len(c.members)]
		}
		ctx, cancel := context.WithTimeout(context.Background(), c.timeout)
		served, redirect := c.try(ctx, c.kept)
		cancel()
		if served {
			break
		}
		if c.kept = redirect; redirect == "" {
			time.Sleep(20 * time.Millisecond)
		}
	}
	return time.Since(began).Round(100 * time.Millisecond)
}

// Some members and servers are hidden from the callers. A majority of the store and a server of the group are within their reach.
// Each caller last used a server that is now hidden, and they start at different members and moments.
func TestLatePlainCallersGetRoundHiddenMachines(t *testing.T) {
	rig.LongTest(t)
	const callers, timeout = 100, 3 * time.Second
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	hidden := r.StatusNow().Group(1).Members[:2]
	defer r.Network().Cut([]string{cluster.Clients}, slices.Concat(hidden, r.Store()[:1]))()
	var calling sync.WaitGroup
	waits := map[string][]time.Duration{"HTTP": make([]time.Duration, callers), "gRPC": make([]time.Duration, callers), "streams": make([]time.Duration, callers)}
	for i := range callers {
		for name, protocol := range map[string]func(*testing.T) attempt{"HTTP": httpAttempt, "gRPC": grpcAttempt, "streams": streamAttempt} {
			each := searcher{try: protocol(t), timeout: timeout, members: r.Store(), turn: i, kept: hidden[0]}
			calling.Go(func() { waits[name][i] = each.call(rig.Patience) })
		}
		time.Sleep(timeout / callers)
	}
	calling.Wait()
	for name, waits := range waits {
		slices.Sort(waits)
		inTime, _ := slices.BinarySearch(waits, rig.Promise+1)
		if t.Logf("%s: %d of %d callers were late; the longest wait was %v", name, callers-inTime, callers, waits[callers-1]); inTime < callers {
			t.Fail()
		}
	}
}

// A member and a server are parted from the rest, and callers reach both sides. A caller that is sent to that server, and
// goes back to the member that sent it, would never get away.
func TestAMemberOnTheSmallSideOfAPartitionSendsNoCallerToItsServer(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: time.Second, Network: true}, Groups: 1, Idle: true})
	small := []string{r.Store()[0], r.Primary(1).Address}
	defer r.Network().Cut(small, r.Network().Others(append(small, cluster.Clients)...))()
	time.Sleep(2 * time.Second) // The primary's lease ends.
	if a := rig.PostOnce(rig.Deadline(t, rig.Patience), rig.TimestampsURL(small[0], 1)); a.Status != http.StatusOK && !a.Retryable() {
		t.Errorf("the member answered %+v; want timestamps or a refusal", a)
	}
}

// A cut holds for the client through which a member forwards, as it does for the member's other connections.
func TestMemberForwardsRoundTheServersThatItIsCutOffFrom(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	member, group := rig.Without(r.Members(), r.Leader())[0].Address, r.StatusNow().Group(1).Members
	defer r.Network().Cut([]string{member}, group[:2])()
	heal := r.Network().Cut([]string{member}, r.Network().Others(slices.Concat(r.Store(), []string{cluster.Clients})...))
	if a := rig.PostOnce(rig.Deadline(t, rig.Patience), rig.TimestampsURL(member, 1)); !a.Retryable() {
		t.Errorf("the member reaches no server, and answered %+v; want a refusal", a)
	}
	heal()
	caller := searcher{try: httpAttempt(t), timeout: time.Second, members: []string{member}}
	if took := caller.call(rig.Patience); took > rig.Promise {
		t.Errorf("served only after %v", took)
	}
}

// No live process hears from these callers in time, or can keep them from going on to a silent one.
func TestCallerThatSpendsItsTimeoutsOnSilentMachinesIsServedInTime(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `served only after`) {
		return
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease, Network: true}, Groups: 1, Idle: true})
	server, member := r.Primary(1).Address, r.Store()[1]
	defer r.Network().Cut([]string{cluster.Clients}, []string{server, member})()
	caller := searcher{try: httpAttempt(t), timeout: 5200 * time.Millisecond, members: r.Store(), kept: server}
	if took := caller.call(rig.Patience); took > rig.Promise {
		t.Errorf("served only after %v", took)
	}
}

// After a blackout two members stay down. The caller's old stream to each of the others fails once, as it must, and the
// caller goes round to the silent ones again.
func TestCallerWithStreamsFromBeforeABlackoutIsServedInTime(t *testing.T) {
	rig.LongTest(t)
	if knownbug.Expect(t, `served only after`) {
		return
	}
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: time.Second, Network: true, Members: 6}, Groups: 1, Idle: true})
	old := map[string]tsov1.Oracle_ReserveStreamClient{}
	ask := func(stream tsov1.Oracle_ReserveStreamClient) bool {
		_ = stream.Send(&tsov1.ReserveStreamRequest{Tenant: 1, Count: 1}) // Recv fails too.
		reply, _ := stream.Recv()
		return reply.GetVerdict() == tsov1.Verdict_VERDICT_ISSUED
	}
	for _, member := range r.Members()[2:] {
		old[member.Address] = r.OpenStream(member)
		ask(old[member.Address])
	}
	rig.KillAll(r.Members())
	for _, member := range r.Members()[2:] {
		r.Must(member.Start())
	}
	defer r.Network().Cut([]string{cluster.Clients}, r.Store()[:2])()
	r.Get(1)

	afresh := streamAttempt(t)
	caller := searcher{timeout: 3 * time.Second, members: r.Store(), turn: -1, try: func(ctx context.Context, address string) (bool, string) {
		if stream := old[address]; stream != nil {
			delete(old, address)
			return ask(stream), ""
		}
		return afresh(ctx, address)
	}}
	if took := caller.call(rig.Patience); took > rig.Promise {
		t.Errorf("served only after %v", took)
	}
}
