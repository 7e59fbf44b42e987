package test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/bench"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/history"
)

const (
	loadClients = 4
	loadRate    = 1000 // Requests a second, through the client library.
	httpPause   = 20 * time.Millisecond
	maxAsking   = 16

	// Client IDs in the history, after those of the load.
	libraryClient = 100
	httpClient    = 101
)

// clients are all who ask a cluster for timestamps, and the one history of what they saw.
type clients struct {
	t       *testing.T
	cluster *cluster.Cluster
	library *tso.Client // Lives through the whole test, so its routes go stale.
	load    *bench.Load // nil if the test wants none.

	stopHTTP func()

	outages  []span // Periods in which service is not guaranteed.
	silences []span // Periods in which any timestamp at all is wrong.

	mu    sync.Mutex
	calls []history.Call
}

type span struct{ from, to time.Duration }

func timed(during func()) span {
	from := bench.Now()
	during()
	return span{from, bench.Now()}
}

func startClients(t *testing.T, of *cluster.Cluster, s shape) *clients {
	t.Helper()
	var options []tso.Option
	if credentials := of.Credentials(); credentials != nil {
		options = append(options, tso.WithCertificates(credentials.Dir()))
	}
	library, err := tso.Dial(dial.Dormant(deadline(t, patience)), of.Store(), options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { library.Close() })
	c := &clients{t: t, cluster: of, library: library}
	if s.idle {
		return c
	}

	workload := bench.NewWorkload(loadClients, s.tenants, loadRate)
	workload.Patience = patience
	t.Log("workload seed", workload.Seed)
	c.load, err = bench.Start(deadline(t, time.Hour), bench.Oracle(of.Store(), of.Credentials()), workload)
	if err != nil {
		t.Fatal(err)
	}
	var asking sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	asking.Go(func() { c.askOverHTTP(ctx, workload.Tenants) })
	c.stopHTTP = func() { stop(); asking.Wait() }
	return c
}

// askOverHTTP asks for ranges of random tenants, one after another, until stop ends.
func (c *clients) askOverHTTP(stop context.Context, tenants []uint64) {
	base := context.Background()
	if credentials := c.cluster.Credentials(); credentials != nil {
		base = context.WithValue(base, overTLS{}, cluster.HTTPTransport(credentials, trust.Process))
	}
	for ; stop.Err() == nil; time.Sleep(httpPause) {
		tenant, query, sent := tenants[rand.IntN(len(tenants))], fmt.Sprint("?count=", 1+rand.IntN(1000)), bench.Now()
		ctx, cancel := context.WithTimeout(base, patience)
		c.recordHTTP(tenant, sent, post(ctx, fmt.Sprint(tenant), query, c.cluster.Store()...))
		cancel()
	}
}

func (c *clients) record(call history.Call) {
	call.Due, call.Received = call.Sent, bench.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.calls = append(c.calls, call)
}

func (c *clients) recordHTTP(tenant uint64, sent time.Duration, a answer) {
	call := history.Call{Client: httpClient, Tenant: tenant, Sent: sent, First: a.First, Count: a.Count}
	switch {
	case a.status == http.StatusOK:
		call.Outcome = history.Issued
	case a.status == http.StatusTemporaryRedirect || a.retryable():
		call.Outcome = history.GaveUp
	default:
		call.Outcome = history.Failed
		c.t.Errorf("over HTTP, tenant %d got %+v", tenant, a)
	}
	c.record(call)
}

// serves fails the test unless each of the tenants gets a timestamp within the promise.
func (c *clients) serves(tenants ...uint64) {
	c.t.Helper()
	ctx := deadline(c.t, promise)
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for _, tenant := range tenants {
		asking.Go(func() error {
			sent := bench.Now()
			timestamp, err := c.library.Next(ctx, tso.TenantID(tenant))
			if err != nil {
				return fmt.Errorf("tenant %d was not served within %v: %w", tenant, promise, err)
			}
			c.record(history.Call{Client: libraryClient, Tenant: tenant, Sent: sent, First: uint64(timestamp), Count: 1})
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// queueAt sends p one request for each tenant, and returns once they are all in
// its sockets, even if p is paused. statuses waits for p's own answers.
func (c *clients) queueAt(p *cluster.Process, tenants []uint64) (statuses func() []int) {
	var written, answered sync.WaitGroup
	ctx, got := deadline(c.t, patience), make([]int, len(tenants))
	for i, tenant := range tenants {
		written.Add(1)
		wrote := sync.OnceFunc(written.Done)
		trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}
		answered.Go(func() {
			defer wrote()
			sent := bench.Now()
			a := postOnce(httptrace.WithClientTrace(ctx, trace), timestampsURL(p.Address, tenant))
			c.recordHTTP(tenant, sent, a)
			got[i] = a.status
		})
	}
	written.Wait()
	return func() []int {
		answered.Wait()
		return got
	}
}

// outage runs a fault that puts the promise of service out of force, and its
// repair. Callers' waits count from the moment that it returns.
func (c *clients) outage(faultAndRepair func()) { c.outages = append(c.outages, timed(faultAndRepair)) }

// expectSilence demands that no call made entirely within during gets a timestamp.
func (c *clients) expectSilence(during func()) { c.silences = append(c.silences, timed(during)) }

// judge stops the load, and holds the history to the promises.
func (c *clients) judge() {
	calls := c.stop()
	if violation := history.Check(calls); violation != nil {
		c.t.Error(violation)
	}
	if i := slices.IndexFunc(calls, c.breaksSilence); i >= 0 {
		c.t.Errorf("a timestamp was issued while it was unsafe: %v", calls[i])
	}
	for i := range calls {
		calls[i].Due = c.promisedFrom(calls[i])
	}
	longest := history.LongestWaits(calls).Longest()
	c.t.Logf("%d calls; the longest wait was %v", len(calls), longest.Wait().Round(time.Millisecond))
	if longest.Wait() > promise {
		c.t.Errorf("a call waited for more than %v: %v", promise, longest)
	}
	if c.t.Failed() {
		if err := history.WriteFile(filepath.Join(c.cluster.Dir(), "history"), calls); err != nil {
			c.t.Error(err)
		}
	}
}

func (c *clients) stop() []history.Call {
	if c.load == nil {
		return c.calls
	}
	c.load.Drain()
	c.stopHTTP()
	if err := c.load.Err(); err != nil {
		c.t.Errorf("the load got an error that is not a refusal: %v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.calls, c.load.Stop())
}

func (c *clients) breaksSilence(call history.Call) bool {
	return call.Outcome == history.Issued && slices.ContainsFunc(c.silences, func(s span) bool {
		return s.from <= call.Sent && call.Received <= s.to
	})
}

// promisedFrom is when a call's ten seconds began: at the end of any outage that it met.
func (c *clients) promisedFrom(call history.Call) time.Duration {
	from := call.Due
	for _, outage := range c.outages {
		if call.Received >= outage.from {
			from = max(from, min(outage.to, call.Received))
		}
	}
	return from
}
