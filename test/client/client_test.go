// These tests use the Go client as a program does, against one small cluster that they share.
package client_test

import (
	"context"
	"errors"
	"log"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
	dialing "github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/built"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// binary is the tso command, built for these tests.
var binary string

// store holds the addresses of the shared cluster's members.
var store []string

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
	binary, err = built.TSO(dir, false)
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

func dial(t *testing.T, addresses []string, options ...tso.Option) *tso.Client {
	t.Helper()
	client, err := tso.Dial(dialing.Unguarded(t.Context()), addresses, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

// nowhere is a store at which nothing listens.
var nowhere = []string{"127.0.0.1:1"}

func TestGoroutinesThatShareRequestsShareNoValues(t *testing.T) {
	const goroutines, calls = 200, 50
	clients := []*tso.Client{dial(t, store), dial(t, store)}
	got := make([][]tso.Timestamp, goroutines)
	var wg sync.WaitGroup
	for i := range goroutines {
		wg.Go(func() {
			for range calls {
				count := i%3 + 1
				first, err := clients[i%2].Reserve(t.Context(), 2, count)
				if err != nil {
					t.Error(err)
					return
				}
				for n := range count {
					got[i] = append(got[i], first+tso.Timestamp(n))
				}
			}
			if !slices.IsSorted(got[i]) {
				t.Errorf("goroutine %d went backward", i)
			}
		})
	}
	wg.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(got...)))
	if total := len(all); len(slices.Compact(all)) != total {
		t.Error("a value was handed out twice")
	}
}

func TestImpossibleCallsFailAtOnceWithTypedErrors(t *testing.T) {
	client := dial(t, store)
	for _, c := range []struct {
		tenant tso.TenantID
		count  int
		want   error
	}{
		{1, 0, tso.ErrInvalidCount},
		{1, tso.MaxCount + 1, tso.ErrInvalidCount},
		{0, 1, tso.ErrUnknownTenant},
		{7, 1, tso.ErrUnknownTenant},
		{1, tso.MaxCount, nil},
		{7, 1, tso.ErrUnknownTenant}, // Through a server this time, now that one is known.
	} {
		if _, err := client.Reserve(t.Context(), c.tenant, c.count); !errors.Is(err, c.want) {
			t.Errorf("Reserve(tenant %d, %d) = %v; want %v", c.tenant, c.count, err, c.want)
		}
	}
}

func TestCallEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := dial(t, nowhere).Next(ctx, 1); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Next with no cluster = %v; want the context's error", err)
	}
}

func TestCloseEndsCallsPresentAndFuture(t *testing.T) {
	client := dial(t, nowhere)
	time.AfterFunc(20*time.Millisecond, func() { client.Close() })
	for range 2 {
		if _, err := client.Next(t.Context(), 1); !errors.Is(err, tso.ErrClosed) {
			t.Errorf("Next = %v; want %v", err, tso.ErrClosed)
		}
	}
}
