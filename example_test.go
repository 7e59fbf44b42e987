package tso_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// These are the addresses of `tso dev`. Under `go test`, the examples get a cluster of their own.
var store = []string{"127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003", "127.0.0.1:7004"}

// A transaction takes one timestamp to start and another to commit.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	client, err := tso.Dial(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	start, err := client.Next(ctx, 1)
	if err != nil {
		log.Fatal(err)
	}
	commit, err := client.Next(ctx, 1)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(start < commit)
	// Output: true
}

func ExampleClient_Reserve() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	client, err := tso.Dial(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	first, err := client.Reserve(ctx, 1, 100) // Ours are first to first+99.
	if err != nil {
		log.Fatal(err)
	}
	next, err := client.Next(ctx, 1)
	fmt.Println(next > first+99, err)

	_, err = client.Reserve(ctx, 999_999, 100)
	fmt.Println(errors.Is(err, tso.ErrUnknownTenant))
	// Output:
	// true <nil>
	// true
}

// A database can plan a query while its start timestamp is on the way.
func ExampleClient_NextAsync() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	client, err := tso.Dial(ctx, store)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	pending := client.NextAsync(ctx, 1)
	plan := strings.Fields("SELECT balance FROM accounts")
	start, err := pending.Wait()
	fmt.Println(plan[0], start > 0, err)
	// Output: SELECT true <nil>
}

// This exports the waits of calls, and so their number too, to Prometheus.
func ExampleWithObserver() {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	waits := promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "timestamp_wait_seconds", Help: "Waits for the oracle.", Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
	}, []string{"failed"})
	client, err := tso.Dial(ctx, store, tso.WithLogger(slog.Default()), tso.WithObserver(func(call tso.Call) {
		waits.WithLabelValues(strconv.FormatBool(call.Err != nil)).Observe(call.Wait.Seconds())
	}))
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	client.Next(ctx, 1)
	client.Next(ctx, 999_999)

	scrape := httptest.NewRecorder()
	promhttp.Handler().ServeHTTP(scrape, httptest.NewRequest("GET", "/metrics", nil))
	for line := range strings.Lines(scrape.Body.String()) {
		if strings.HasPrefix(line, "timestamp_wait_seconds_count") {
			fmt.Print(line)
		}
	}
	// Output:
	// timestamp_wait_seconds_count{failed="false"} 1
	// timestamp_wait_seconds_count{failed="true"} 1
}

func TestMain(m *testing.M) {
	if err := runAgainstCluster(m); err != nil {
		log.Fatal(err)
	}
}

func runAgainstCluster(m *testing.M) error {
	dir, err := os.MkdirTemp("", "tso-client-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	binary, err := built.TSO(dir, false)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	c, err := cluster.Start(ctx, cluster.Config{Binary: binary})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Init(ctx, 3, 6); err != nil {
		return err
	}
	store = c.Store()
	m.Run()
	return nil
}
