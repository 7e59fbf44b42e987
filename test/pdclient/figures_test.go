//go:build figures

// Package bench and TiKV's client both define PD's messages, so a binary with this file runs only under
// GOLANG_PROTOBUF_REGISTRATION_CONFLICT=ignore. The tag keeps the file out of the other tests.

package pdclient

import (
	"context"
	"flag"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pd "github.com/tikv/pd/client"

	"github.com/ledgerline/tso/clients/safepd"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

// figureFlags are those of `tso bench`, for experiments/agent/run.sh.
//
// TestFigures measures TiKV's client, and gains nothing itself. It is off for the reason above. Turn it on after a
// change to the agent or to PD's protocol. See journal/decisions/agent.md.
var figureFlags = func() *bench.Config {
	c := &bench.Config{Workload: bench.NewWorkload(0, 0, 0), Cluster: cluster.Config{Servers: 6, Zones: 3}, Progress: io.Discard}
	flag.Float64Var(&c.Workload.Rate, "rate", 0, "run TestFigures, at this many requests a second")
	flag.IntVar(&c.Workload.Clients, "clients", 1, "as in tso bench")
	flag.IntVar(&c.Workload.WorkingSet, "working-set", 1, "as in tso bench")
	flag.Func("tenants", "as in tso bench", func(n string) error {
		var tenants int
		_, err := fmt.Sscan(n, &tenants)
		c.Workload.Tenants = bench.NewWorkload(0, tenants, 0).Tenants
		return err
	})
	flag.IntVar(&c.Groups, "groups", 1, "as in tso bench")
	flag.IntVar(&c.Agents, "agents", 0, "as in tso bench")
	flag.DurationVar(&c.Warmup, "warmup", time.Second, "as in tso bench")
	flag.DurationVar(&c.Duration, "duration", time.Second, "as in tso bench")
	flag.StringVar(&c.Fault.Name, "fault", "", "as in tso bench")
	flag.DurationVar(&c.Fault.Lasts, "fault-for", 4*time.Second, "as in tso bench")
	flag.IntVar(&c.Fault.Trials, "trials", 1, "as in tso bench")
	return c
}()

// TestFigures is `tso bench` with TiKV's client, which the main module does not depend on.
func TestFigures(t *testing.T) {
	config := *figureFlags
	if config.Workload.Rate == 0 {
		t.Skip("a benchmark; -rate runs it")
	}
	config.Cluster.Binary = binary
	var dialed atomic.Int64
	config.Dial = func(addresses []string) bench.Dialer {
		return func(context.Context) (bench.Client, error) {
			if config.Agents > 0 {
				return &databaseNode{pd: []string{addresses[int(dialed.Add(1))%len(addresses)]}}, nil
			}
			return &databaseNode{pd: addresses}, nil
		}
	}
	result, err := bench.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	fmt.Print(result.Figures)
	if result.Verdict != nil {
		t.Error(result.Verdict)
	}
}

// databaseNode has one of TiKV's clients for each of its tenants, and repeats a call that fails.
type databaseNode struct {
	pd      []string
	clients sync.Map
}

func (n *databaseNode) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	client, found := n.clients.Load(tenant)
	if !found { // The benchmark makes each tenant's first call alone.
		dialed, err := pd.NewClientWithKeyspace(context.Background(), uint32(tenant), n.pd, pd.SecurityOption{}, safepd.Announce())
		if err != nil {
			return 0, history.Failed, err
		}
		client, _ = n.clients.LoadOrStore(tenant, dialed)
	}
	for ; ctx.Err() == nil; time.Sleep(callPause) {
		if physical, logical, err := client.(pd.Client).GetTS(ctx); err == nil {
			return uint64(physical<<stamp.CounterBits + logical), history.Issued, nil
		}
	}
	return 0, history.GaveUp, ctx.Err()
}

func (n *databaseNode) Messages() uint64 { return 0 }

func (n *databaseNode) Close() error {
	for _, client := range n.clients.Range {
		client.(pd.Client).Close()
	}
	return nil
}
