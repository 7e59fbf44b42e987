package clocks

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
	"github.com/ledgerline/tso/test/rig"
)

// In these tests tenant 1 takes too much. It shares group 1 with its neighbour.
const (
	neighbour = 4
	greedFor  = 2 * time.Second
)

var largest = wire.Request{Tenant: 1, Count: stamp.MaxCount}

// greed takes tenant 1's values from a server, as fast as it can, until its context ends.
type greed func(ctx context.Context, r *rig.Rig, p *cluster.Process)

// greedByDatagram replays one datagram, for about 20,000 requests a second: five times the values that the clock makes.
// Under TLS that needs no key, only a recording. The datagram's smaller requests take what the large ones leave.
func greedByDatagram(ctx context.Context, r *rig.Rig, p *cluster.Process) {
	requests := []wire.Request{largest, largest, largest, largest, largest, largest, largest, largest}
	requests[5].Count, requests[6].Count, requests[7].Count = 4096, 64, 1
	datagram := wire.EncodeRequests(nil, 0, requests...)
	if credentials := r.Credentials(); credentials != nil {
		datagram = r.FetchTicket(credentials).Seal(nil, datagram, false)
	}
	conn := assert.Must(net.Dial("udp", p.Address))
	defer conn.Close()
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		for range 5 {
			conn.Write(datagram)
		}
	}
}

func greedByStream(ctx context.Context, r *rig.Rig, p *cluster.Process) {
	stream, err := tsov1.NewOracleClient(r.DialGRPC(p)).ReserveStream(ctx)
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

func greedByHTTP(ctx context.Context, _ *rig.Rig, p *cluster.Process) {
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for ctx.Err() == nil {
				rig.PostOnce(ctx, fmt.Sprint(rig.TimestampsURL(p.Address, 1), "?count=", stamp.MaxCount))
			}
		})
	}
	callers.Wait()
}

// watchNeighbour asks for the neighbour for a time, and returns the longest wait and how far ahead its timestamps were.
func watchNeighbour(r *rig.Rig, d time.Duration) (wait, lead time.Duration) {
	r.T.Helper()
	for began := time.Now(); time.Since(began) < d; time.Sleep(2 * time.Millisecond) {
		sent := bench.Now()
		timestamp, err := r.Library.Next(rig.Deadline(r.T, rig.Promise), neighbour)
		r.Must(err)
		wait, lead = max(wait, bench.Now()-sent), max(lead, time.Until(timestamp.Time()))
		r.Record(history.Call{Client: rig.LibraryClient, Tenant: neighbour, Sent: sent, First: uint64(timestamp), Count: 1})
	}
	return wait, lead
}

// underGreed runs a greedy client against some servers, for as long as during runs.
func underGreed(r *rig.Rig, take greed, during func(), servers ...*cluster.Process) {
	ctx, stop := context.WithCancel(r.T.Context())
	var taking sync.WaitGroup
	defer taking.Wait()
	defer stop()
	for _, p := range servers {
		taking.Go(func() { take(ctx, r, p) })
	}
	during()
}

func logHarm(r *rig.Rig, what string, wait, lead time.Duration) {
	r.T.Helper()
	var memory int64
	for _, p := range r.Processes() {
		memory = max(memory, p.RSS())
	}
	r.T.Logf("%s: the neighbour waited up to %v, and was up to %v ahead; the largest process has %d MiB", what, wait, lead, memory>>20)
}

func TestGreedyTenantLeavesItsNeighbourWithinASecondOfRealTime(t *testing.T) {
	for name, c := range map[string]struct {
		config cluster.Config
		take   greed
	}{
		"datagram":          {cluster.Config{Lease: rig.LongLease}, greedByDatagram},
		"replayed datagram": {rig.Secure, greedByDatagram},
		"stream":            {cluster.Config{Lease: rig.LongLease}, greedByStream},
		"HTTP":              {cluster.Config{Lease: rig.LongLease}, greedByHTTP},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "replayed datagram" {
				rig.LongTest(t)
			}
			r := rig.Start(t, rig.Shape{Config: c.config, Idle: true})
			time.Sleep(time.Until(tso.Timestamp(r.Get(1)).Time())) // A new cluster starts ahead of real time.
			wait, lead := watchNeighbour(r, greedFor/4)
			logHarm(r, "steady", wait, lead)
			primary := r.Primary(1)
			for path, servers := range map[string][]*cluster.Process{"direct": {primary}, "forwarded": rig.Without(r.Servers(), primary)} {
				r.ExpectNoChange(func() {
					underGreed(r, c.take, func() { wait, lead = watchNeighbour(r, greedFor) }, servers...)
				})
				logHarm(r, path, wait, lead)
				if lead > time.Second {
					t.Errorf("%s: the neighbour was dragged %v ahead", path, lead)
				}
			}
		})
	}
}

func TestGreedyTenantCannotKeepItsGroupAheadAfterAFailoverOrARestart(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	for name, putAhead := range map[string]func(r *rig.Rig){
		"failover": func(r *rig.Rig) { r.Primary(1).Kill() },
		"restart": func(r *rig.Rig) {
			for _, p := range r.Members() {
				p.Kill()
			}
			r.Restart(r.Members()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: time.Second}, Idle: true}) // A longer lease would outlast the ceiling's lead.
			underGreed(r, greedByDatagram, func() {
				watchNeighbour(r, greedFor/4)
				r.Outage(func() {
					putAhead(r)
					r.Serves(neighbour)
				})
				wait, lead := watchNeighbour(r, greedFor)
				logHarm(r, "just afterwards", wait, lead)
				if lead > 7500*time.Millisecond {
					t.Errorf("the neighbour was dragged %v ahead", lead)
				}
				rig.Eventually(t, "the neighbour is within a second of real time", func() bool {
					_, lead := watchNeighbour(r, time.Millisecond)
					return lead < time.Second
				})
			}, r.Servers()...)
		})
	}
}

func TestLimitedTenantIsToldWhyInEveryProtocolAndStatusNamesIt(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: rig.LongLease}, Idle: true})
	rig.Rejects(t, r.Cluster, "tenant limit 1", "at least one of the flags")
	rig.Rejects(t, r.Cluster, "tenant limit 999 --values 1", "there is no tenant 999")
	r.Operate("tenant limit 1 --values 1")
	r.Operate("tenant move 1 --to 2") // When this returns, the primary has the limit.
	ctx, primary := rig.Deadline(t, rig.Patience), r.Primary(2)
	rig.Eventually(t, "the tenant has taken hours' worth of values", func() bool {
		return rig.Post(ctx, "1", "?count=65536", primary.Address).First != 0
	})

	why := wire.OverLimit.String()
	for _, p := range r.Servers() { // All but the primary forward.
		for protocol, refusal := range map[string]func() string{
			"datagrams": func() string { return rig.Exchange(ctx, p, rig.Forwarded(rig.Direct)).Reason.String() },
			"HTTP": func() string {
				if a := rig.PostOnce(ctx, rig.TimestampsURL(p.Address, 1)); a.Retryable() {
					return a.Error
				}
				return ""
			},
			"gRPC": func() string {
				_, err := tsov1.NewOracleClient(r.DialGRPC(p)).Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1})
				return fmt.Sprint(err)
			},
			"PD": func() string {
				stream, err := rig.OpenPD(ctx, r.DialGRPC(p))
				r.Must(err)
				stream.Send(&tsopb.TsoRequest{Header: &tsopb.RequestHeader{KeyspaceId: 1}, Count: 1}) // If it fails, so does Recv.
				_, err = stream.Recv()
				return fmt.Sprint(err)
			},
		} {
			rig.Eventually(t, fmt.Sprintf("%v gives the reason by %s", p, protocol), func() bool { return strings.Contains(refusal(), why) })
		}
	}
	rig.Eventually(t, "the client library gives the reason", func() bool {
		_, err := r.Library.Next(rig.Deadline(t, time.Second/2), 1)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), why)
	})
	r.Serves(2, neighbour)

	served := make(chan error, 1)
	go func() {
		_, err := r.Library.Next(rig.Deadline(t, rig.Patience), tso.TenantID(1))
		served <- err
	}()
	rig.Eventually(t, "status names the tenant", func() bool {
		return strings.Contains(r.Operate("status"), "Being refused, for exceeding the limit: tenant 1.")
	})
	if shown := r.Operate("tenant show 1"); !strings.Contains(shown, "limited to 1 value a second") {
		t.Errorf("tenant show says:\n%s", shown)
	}
	if rig.Scrape(t, primary)[`tso_refusals_total{reason="over_limit"}`] == 0 {
		t.Error("no metric counts the refusals")
	}
	r.Operate("tenant limit 1 --values 0")
	r.Must(<-served)
}
