package rig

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
	LibraryClient = 100
	httpClient    = 101
)

// Clients are all who ask a cluster for timestamps, and the one history of what they saw.
type Clients struct {
	t       *testing.T
	cluster *cluster.Cluster
	Library *tso.Client // Lives through the whole test, so its routes go stale.
	Load    *bench.Load // nil if the test wants none.

	stopHTTP func()

	outages  []span // Periods in which service is not guaranteed.
	silences []span // Periods in which any timestamp at all is wrong.

	mu    sync.Mutex
	Calls []history.Call
}

type span struct{ from, to time.Duration }

func timed(during func()) span {
	from := bench.Now()
	during()
	return span{from, bench.Now()}
}

func StartClients(t *testing.T, of *cluster.Cluster, s Shape) *Clients {
	t.Helper()
	var options []tso.Option
	if credentials := of.Credentials(); credentials != nil {
		options = append(options, tso.WithCertificates(credentials.Dir()))
	}
	library, err := tso.Dial(dial.Unguarded(dial.Dormant(Deadline(t, Patience))), of.Store(), options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { library.Close() })
	c := &Clients{t: t, cluster: of, Library: library}
	if s.Idle {
		return c
	}

	workload := bench.NewWorkload(loadClients, s.Tenants, loadRate)
	workload.Patience = Patience
	t.Log("workload seed", workload.Seed)
	c.Load, err = bench.Start(Deadline(t, time.Hour), bench.Oracle(of.Store(), of.Credentials()), workload)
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
func (c *Clients) askOverHTTP(stop context.Context, tenants []uint64) {
	base := context.Background()
	if credentials := c.cluster.Credentials(); credentials != nil {
		base = context.WithValue(base, overTLS{}, cluster.HTTPTransport(credentials, trust.Process))
	}
	for ; stop.Err() == nil; time.Sleep(httpPause) {
		tenant, query, sent := tenants[rand.IntN(len(tenants))], fmt.Sprint("?count=", 1+rand.IntN(1000)), bench.Now()
		ctx, cancel := context.WithTimeout(base, Patience)
		c.RecordHTTP(tenant, sent, Post(ctx, fmt.Sprint(tenant), query, c.cluster.Store()...))
		cancel()
	}
}

func (c *Clients) Record(call history.Call) {
	call.Due, call.Received = call.Sent, bench.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Calls = append(c.Calls, call)
}

func (c *Clients) RecordHTTP(tenant uint64, sent time.Duration, a answer) {
	call := history.Call{Client: httpClient, Tenant: tenant, Sent: sent, First: a.First, Count: a.Count}
	switch {
	case a.Status == http.StatusOK:
		call.Outcome = history.Issued
	case a.Status == http.StatusTemporaryRedirect || a.Retryable():
		call.Outcome = history.GaveUp
	default:
		call.Outcome = history.Failed
		c.t.Errorf("over HTTP, tenant %d got %+v", tenant, a)
	}
	c.Record(call)
}

// Serves fails the test unless each of the tenants gets a timestamp within the promise.
func (c *Clients) Serves(tenants ...uint64) {
	c.t.Helper()
	ctx := Deadline(c.t, Promise)
	var asking errgroup.Group
	asking.SetLimit(maxAsking)
	for _, tenant := range tenants {
		asking.Go(func() error {
			sent := bench.Now()
			timestamp, err := c.Library.Next(ctx, tso.TenantID(tenant))
			if err != nil {
				return fmt.Errorf("tenant %d was not served within %v: %w", tenant, Promise, err)
			}
			c.Record(history.Call{Client: LibraryClient, Tenant: tenant, Sent: sent, First: uint64(timestamp), Count: 1})
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// QueueAt sends p one request for each tenant, and returns once they are all in
// its sockets, even if p is paused. statuses waits for p's own answers.
func (c *Clients) QueueAt(p *cluster.Process, tenants []uint64) (statuses func() []int) {
	var written, answered sync.WaitGroup
	ctx, got := Deadline(c.t, Patience), make([]int, len(tenants))
	for i, tenant := range tenants {
		written.Add(1)
		wrote := sync.OnceFunc(written.Done)
		trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { wrote() }}
		answered.Go(func() {
			defer wrote()
			sent := bench.Now()
			a := PostOnce(httptrace.WithClientTrace(ctx, trace), TimestampsURL(p.Address, tenant))
			c.RecordHTTP(tenant, sent, a)
			got[i] = a.Status
		})
	}
	written.Wait()
	return func() []int {
		answered.Wait()
		return got
	}
}

// Outage runs a fault that puts the promise of service out of force, and its
// repair. Callers' waits count from the moment that it returns.
func (c *Clients) Outage(faultAndRepair func()) { c.outages = append(c.outages, timed(faultAndRepair)) }

// ExpectSilence demands that no call made entirely within during gets a timestamp.
func (c *Clients) ExpectSilence(during func()) { c.silences = append(c.silences, timed(during)) }

// judge stops the load, and holds the history to the promises.
func (c *Clients) judge() {
	calls := c.Stop()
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
	if longest.Wait() > Promise {
		c.t.Errorf("a call waited for more than %v: %v", Promise, longest)
	}
	if c.t.Failed() {
		if err := history.WriteFile(filepath.Join(c.cluster.Dir(), "history"), calls); err != nil {
			c.t.Error(err)
		}
	}
}

func (c *Clients) Stop() []history.Call {
	if c.Load == nil {
		return c.Calls
	}
	c.Load.Drain()
	c.stopHTTP()
	if err := c.Load.Err(); err != nil {
		c.t.Errorf("the load got an error that is not a refusal: %v", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Concat(c.Calls, c.Load.Stop())
}

func (c *Clients) breaksSilence(call history.Call) bool {
	return call.Outcome == history.Issued && slices.ContainsFunc(c.silences, func(s span) bool {
		return s.from <= call.Sent && call.Received <= s.to
	})
}

// promisedFrom is when a call's ten seconds began: at the end of any outage that it met.
func (c *Clients) promisedFrom(call history.Call) time.Duration {
	from := call.Due
	for _, outage := range c.outages {
		if call.Received >= outage.from {
			from = max(from, min(outage.to, call.Received))
		}
	}
	return from
}
