package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/tso"
)

func TestPendingCallsAreAboveAllThatWasReceivedWhenTheyWereMade(t *testing.T) {
	client, other := dial(t, store), dial(t, store)
	var all []tso.Timestamp
	for range 20 {
		before, err := other.Next(t.Context(), 3)
		if err != nil {
			t.Fatal(err)
		}
		var calls []*tso.Pending
		for range 500 {
			calls = append(calls, client.ReserveAsync(t.Context(), 3, 2))
		}
		for _, call := range calls {
			first, err := call.Wait()
			if again, _ := call.Wait(); err != nil || first <= before || again != first {
				t.Fatalf("after %d, Wait gave %d, %v, and then %d", before, first, err, again)
			}
			all = append(all, first, first+1)
		}
	}
	slices.Sort(all)
	if total := len(all); len(slices.Compact(all)) != total {
		t.Error("a value was handed out twice")
	}
}

func TestPendingCallGoesOnUnwatchedAndKeepsItsValue(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	call := dial(t, store).NextAsync(ctx, 1)
	<-call.Done()
	cancel()
	if value, err := call.Wait(); value == 0 || err != nil {
		t.Errorf("Wait = %d, %v", value, err)
	}
}

func TestPendingCallFailsAsABlockingOneDoes(t *testing.T) {
	served, unserved, closed := dial(t, store), dial(t, nowhere), dial(t, nowhere)
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	ended, end := context.WithCancel(t.Context())
	calls := map[*tso.Pending]error{
		served.ReserveAsync(t.Context(), 1, 0):    tso.ErrInvalidCount,
		served.ReserveAsync(t.Context(), 1, -1):   tso.ErrInvalidCount,
		served.NextAsync(t.Context(), 0):          tso.ErrUnknownTenant,
		served.NextAsync(t.Context(), 7):          tso.ErrUnknownTenant,
		unserved.NextAsync(brief, 1):              context.DeadlineExceeded,
		unserved.NextAsync(ended, 1):              context.Canceled,
		closed.NextAsync(context.Background(), 1): tso.ErrClosed,
	}
	end()
	closed.Close()
	calls[served.NextAsync(ended, 1)], calls[closed.NextAsync(t.Context(), 1)] = context.Canceled, tso.ErrClosed
	for call, want := range calls {
		if value, err := call.Wait(); value != 0 || !errors.Is(err, want) {
			t.Errorf("Wait = %d, %v; want %v", value, err, want)
		}
	}
}

// The context ends before, while and after the call enters the client, and while its reply comes.
func TestPendingCallEndsOnceWheneverItsContextDoes(t *testing.T) {
	for _, client := range []*tso.Client{dial(t, store), dial(t, nowhere)} {
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() {
				for micros := range 300 {
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(micros*micros/100)*time.Microsecond)
					if value, err := client.NextAsync(ctx, 1).Wait(); (value == 0) != errors.Is(err, context.DeadlineExceeded) {
						t.Errorf("Wait = %d, %v", value, err)
					}
					cancel()
				}
			})
		}
		callers.Wait()
	}
}

func TestObserverGetsEachCallsContext(t *testing.T) {
	type key struct{}
	var seen []any // An observer has run by the time that the call's outcome is known.
	client := dial(t, store,
		tso.WithObserver(func(call tso.Call) { seen = append(seen, call.Count) }),
		tso.WithContextObserver(func(ctx context.Context, _ tso.Call) { seen = append(seen, ctx.Value(key{})) }))
	client.Next(context.WithValue(t.Context(), key{}, "blocking"), 1)
	client.ReserveAsync(context.WithValue(t.Context(), key{}, "pending"), 1, 2).Wait()
	client.ReserveAsync(context.WithValue(t.Context(), key{}, "invalid"), 1, -3).Wait()
	if want := []any{1, "blocking", 2, "pending", -3, "invalid"}; !slices.Equal(seen, want) {
		t.Errorf("the observers saw %v; want %v", seen, want)
	}
}
