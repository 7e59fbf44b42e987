package dial

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func listen(t *testing.T) net.Listener {
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestALostSYNDelaysNoLaterAttempt(t *testing.T) {
	live := listen(t).Addr().String()
	var attempts atomic.Int32
	dialer := Dialer{Dialer: net.Dialer{ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if attempts.Add(1) <= 2 {
			<-ctx.Done()
		}
		return ctx.Err()
	}}}
	conn, address, err := dialer.Dial(t.Context(), "192.0.2.1:7000", live, live, live)
	if err != nil || address != live || attempts.Load() != 3 {
		t.Fatalf("after %d attempts: %q, %v", attempts.Load(), address, err)
	}
	conn.Close()
}

// Every attempt takes longer than the Timeout to connect.
func TestAPatientAttemptConnectsOnALongPath(t *testing.T) {
	far := listen(t).Addr().String()
	dialer := Dialer{Patience: time.Minute, Dialer: net.Dialer{Timeout: HedgeDelay / 4}}
	dialer.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		Sleep(ctx, 3*HedgeDelay)
		return ctx.Err()
	}
	conn, _, err := dialer.Dial(t.Context(), far, far, far)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestARefusalDecidesForItsAddressAlone(t *testing.T) {
	first, second := listen(t), listen(t)
	a, b := first.Addr().String(), second.Addr().String()
	first.Close()
	conn, address, err := Dialer{}.Dial(t.Context(), a, a, b)
	if err != nil || address != b {
		t.Fatalf("got %q, %v", address, err)
	}
	conn.Close()
	second.Close()
	var failed []string
	dialer := Dialer{Failed: func(address string, _ error) { failed = append(failed, address) }}
	if _, _, err = dialer.Dial(t.Context(), a, b, a, b); err == nil || len(failed) != 2 {
		t.Errorf("got %v after %v failed; want one refusal for each address", err, failed)
	}
}

// Each of a crowd's handshakes computes in a few steps, and between them lets the others run.
func TestACrowdsHandshakesDoNotAllBeginBeforeAnyEnds(t *testing.T) {
	crowd := 100 * cap(turns)
	var begun, ended atomic.Int32
	var handshakes sync.WaitGroup
	for range crowd {
		handshakes.Go(func() {
			defer AwaitTurn(t.Context())()
			if underWay := int(begun.Add(1) - ended.Load()); underWay == crowd/2 {
				t.Errorf("%d of %d handshakes were under way at once", underWay, crowd)
			}
			for range 3 {
				for began := time.Now(); time.Since(began) < time.Millisecond; {
				}
				runtime.Gosched()
			}
			ended.Add(1)
		})
	}
	handshakes.Wait()
}
