package test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// In these tests tenant 1 takes too much. It shares group 1 with its neighbour.
const (
	neighbour = 4
	greedFor  = 2 * time.Second
)

var largest = wire.Request{Tenant: 1, Count: stamp.MaxCount}

// greed takes tenant 1's values from a server, as fast as it can, until its context ends.
type greed func(ctx context.Context, r *rig, p *cluster.Process)

// greedByDatagram replays one datagram, for about 20,000 requests a second: five times the values that the clock makes.
// Under TLS that needs no key, only a recording. The datagram's smaller requests take what the large ones leave.
func greedByDatagram(ctx context.Context, r *rig, p *cluster.Process) {
	requests := []wire.Request{largest, largest, largest, largest, largest, largest, largest, largest}
	requests[5].Count, requests[6].Count, requests[7].Count = 4096, 64, 1
	datagram := wire.EncodeRequests(nil, 0, requests...)
	if credentials := r.Credentials(); credentials != nil {
		datagram = r.fetchTicket(credentials).Seal(nil, datagram, false)
	}
	conn := assert.Must(net.Dial("udp", p.Address))
	defer conn.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for range 5 {
			conn.Write(datagram)
		}
	}
}

func greedByStream(ctx context.Context, r *rig, p *cluster.Process) {
	stream, err := tsov1.NewOracleClient(r.dialGRPC(p)).ReserveStream(ctx)
	for err == nil {
		const pipelined = 64
		for range pipelined {
			stream.Send(convert.RequestToProto(largest)) // If it fails, so does Recv.
		}
		for range pipelined {
			_, err = stream.Recv()
		}
	}
}

func greedByHTTP(ctx context.Context, _ *rig, p *cluster.Process) {
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for ctx.Err() == nil {
				postOnce(ctx, fmt.Sprint(timestampsURL(p.Address, 1), "?count=", stamp.MaxCount))
			}
		})
	}
	callers.Wait()
}

// watchNeighbour asks for the neighbour for a time, and returns the longest wait and how far ahead its timestamps were.
func (r *rig) watchNeighbour(d time.Duration) (wait, lead time.Duration) {
	r.t.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(2 * time.Millisecond) {
		sent := bench.Now()
		timestamp, err := r.library.Next(deadline(r.t, promise), neighbour)
		r.must(err)
		wait, lead = max(wait, bench.Now()-sent), max(lead, time.Until(timestamp.Time()))
		r.record(history.Call{Client: libraryClient, Tenant: neighbour, Sent: sent, First: uint64(timestamp), Count: 1})
	}
	return wait, lead
}

// underGreed runs a greedy client against some servers, for as long as during runs.
func (r *rig) underGreed(take greed, during func(), servers ...*cluster.Process) {
	ctx, stop := context.WithCancel(r.t.Context())
	var taking sync.WaitGroup
	defer taking.Wait()
	defer stop()
	for _, p := range servers {
		taking.Go(func() { take(ctx, r, p) })
	}
	during()
}

func (r *rig) logHarm(what string, wait, lead time.Duration) {
	r.t.Helper()
	var memory int64
	for _, p := range r.Processes() {
		memory = max(memory, p.RSS())
	}
	r.t.Logf("%s: the neighbour waited up to %v, and was up to %v ahead; the largest process has %d MiB", what, wait, lead, memory>>20)
}

func TestGreedyTenantLeavesItsNeighbourWithinASecondOfRealTime(t *testing.T) {
	for name, c := range map[string]struct {
		config cluster.Config
		take   greed
	}{
		"datagram":          {cluster.Config{Lease: longLease}, greedByDatagram},
		"replayed datagram": {secure, greedByDatagram},
		"stream":            {cluster.Config{Lease: longLease}, greedByStream},
		"HTTP":              {cluster.Config{Lease: longLease}, greedByHTTP},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "replayed datagram" {
				longTest(t)
			}
			r := start(t, shape{Config: c.config, idle: true})
			time.Sleep(time.Until(tso.Timestamp(r.get(1)).Time())) // A new cluster starts ahead of real time.
			wait, lead := r.watchNeighbour(greedFor / 4)
			r.logHarm("steady", wait, lead)
			primary := r.primary(1)
			for path, servers := range map[string][]*cluster.Process{"direct": {primary}, "forwarded": without(r.Servers(), primary)} {
				r.expectNoChange(func() {
					r.underGreed(c.take, func() { wait, lead = r.watchNeighbour(greedFor) }, servers...)
				})
				r.logHarm(path, wait, lead)
				if lead > time.Second {
					t.Errorf("%s: the neighbour was dragged %v ahead", path, lead)
				}
			}
		})
	}
}

func TestGreedyTenantCannotKeepItsGroupAheadAfterAFailoverOrARestart(t *testing.T) {
	longTest(t)
	t.Parallel()
	for name, putAhead := range map[string]func(r *rig){
		"failover": func(r *rig) { r.primary(1).Kill() },
		"restart": func(r *rig) {
			for _, p := range r.Members() {
				p.Kill()
			}
			r.restart(r.Members()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape{Config: cluster.Config{Lease: time.Second}, idle: true}) // A longer lease would outlast the ceiling's lead.
			r.underGreed(greedByDatagram, func() {
				r.watchNeighbour(greedFor / 4)
				r.outage(func() {
					putAhead(r)
					r.serves(neighbour)
				})
				wait, lead := r.watchNeighbour(greedFor)
				r.logHarm("just afterwards", wait, lead)
				if lead > 7500*time.Millisecond {
					t.Errorf("the neighbour was dragged %v ahead", lead)
				}
				eventually(t, "the neighbour is within a second of real time", func() bool {
					_, lead := r.watchNeighbour(time.Millisecond)
					return lead < time.Second
				})
			}, r.Servers()...)
		})
	}
}

func TestLimitedTenantIsToldWhyInEveryProtocolAndStatusNamesIt(t *testing.T) {
	r := start(t, shape{Config: cluster.Config{Lease: longLease}, idle: true})
	rejects(t, r.Cluster, "tenant limit 1", "at least one of the flags")
	rejects(t, r.Cluster, "tenant limit 999 --values 1", "there is no tenant 999")
	r.run("tenant limit 1 --values 1")
	r.run("tenant move 1 --to 2") // When this returns, the primary has the limit.
	ctx, primary := deadline(t, patience), r.primary(2)
	eventually(t, "the tenant has taken hours' worth of values", func() bool {
		return post(ctx, "1", "?count=65536", primary.Address).First != 0
	})

	why := wire.OverLimit.String()
	for _, p := range r.Servers() { // All but the primary forward.
		for protocol, refusal := range map[string]func() string{
			"datagrams": func() string { return exchange(ctx, p, forwarded(direct)).Reason.String() },
			"HTTP": func() string {
				if a := postOnce(ctx, timestampsURL(p.Address, 1)); a.retryable() {
					return a.Error
				}
				return ""
			},
			"gRPC": func() string {
				_, err := tsov1.NewOracleClient(r.dialGRPC(p)).Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
				return fmt.Sprint(err)
			},
			"PD": func() string {
				stream, err := tsopb.NewTSOClient(r.dialGRPC(p)).Tso(ctx)
				r.must(err)
				stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
				_, err = stream.Recv()
				return fmt.Sprint(err)
			},
		} {
			eventually(t, fmt.Sprintf("%v gives the reason by %s", p, protocol), func() bool { return strings.Contains(refusal(), why) })
		}
	}
	eventually(t, "the client library gives the reason", func() bool {
		_, err := r.library.Next(deadline(t, time.Second/2), 1)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), why)
	})
	r.serves(2, neighbour)

	served := make(chan error, 1)
	go func() {
		_, err := r.library.Next(deadline(t, patience), tso.TenantID(1))
		served <- err
	}()
	eventually(t, "status names the tenant", func() bool {
		return strings.Contains(r.run("status"), "Being refused, for exceeding the limit: tenant 1.")
	})
	if shown := r.run("tenant show 1"); !strings.Contains(shown, "limited to 1 value a second") {
		t.Errorf("tenant show says:\n%s", shown)
	}
	if scrape(t, primary)[`tso_refusals_total{reason="over_limit"}`] == 0 {
		t.Error("no metric counts the refusals")
	}
	r.run("tenant limit 1 --values 0")
	r.must(<-served)
}
