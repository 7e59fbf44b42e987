package safepd

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pd "github.com/tikv/pd/client"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// stalled answers no call until it is released. test/pdclient has the tests with TiKV's real client.
type stalled struct {
	pd.Client
	release chan struct{}
	calls   atomic.Int64
}

func (s *stalled) GetTS(context.Context) (physical, logical int64, err error) {
	s.calls.Add(1)
	<-s.release
	return 7, 8, nil
}

func (s *stalled) Close() {}

func TestDeadlinesHoldAndAbandonedCallsAreBoundedInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bare := &stalled{release: make(chan struct{})}
		c := Wrap(t.Context(), bare)
		for range maxCalls + 10 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			began := time.Now()
			if _, _, err := c.GetTS(ctx); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != time.Second {
				t.Fatalf("a call with a timeout of 1s ended after %v, with %v", time.Since(began), err)
			}
			cancel()
		}
		if n := bare.calls.Load(); n != maxCalls {
			t.Errorf("%d calls are inside the client; want %d", n, maxCalls)
		}
		patient := c.GetTSAsync(t.Context())
		close(bare.release)
		if physical, logical, err := patient.Wait(); physical != 7 || logical != 8 || err != nil {
			t.Errorf("after the outage, a call got %d, %d, %v", physical, logical, err)
		}
	})
}

func TestNoValueIsBelievedOnceTheClientHasEnded(t *testing.T) {
	for _, how := range []string{"closed", "cancelled"} {
		life, cancel := context.WithCancel(t.Context())
		defer cancel()
		bare := &stalled{release: make(chan struct{})}
		c := Wrap(life, bare)
		call := c.GetTSAsync(t.Context())
		map[string]func(){"closed": c.Close, "cancelled": cancel}[how]()
		close(bare.release)
		if physical, _, err := call.Wait(); physical != 0 || !errors.Is(err, ErrClosed) {
			t.Errorf("a call of a client that was %s got %d, %v", how, physical, err)
		}
	}
}

// moving fails its first call as TiKV's client does when it changes servers.
type moving struct {
	pd.Client
	with  error
	moved bool
}

func (m *moving) GetTS(context.Context) (physical, logical int64, err error) {
	if m.moved {
		return 7, 8, nil
	}
	m.moved = true
	return 0, 0, m.with
}

func TestAChangeOfServersFailsNoCall(t *testing.T) {
	for _, with := range []error{status.Error(codes.Canceled, context.Canceled.Error()), context.Canceled} {
		if physical, _, err := Wrap(t.Context(), &moving{with: with}).GetTS(t.Context()); physical != 7 || err != nil {
			t.Errorf("a call got %d, %v", physical, err)
		}
	}
}
