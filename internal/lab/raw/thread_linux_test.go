package raw

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"
)

// beginUnanswered begins calls to an echo that never answers, on a thread whose clock the test sets.
func beginUnanswered(t *testing.T, now *time.Duration, calls int, deadline time.Duration) *Thread {
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { silent.Close() })
	thread, err := NewThread(func() time.Duration { return *now })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(thread.Close)
	client, err := DialEcho([]string{silent.LocalAddr().String()}, netip.Addr{})
	if err == nil {
		err = thread.Add(client)
	}
	if err != nil {
		t.Fatal(err)
	}
	for range calls {
		thread.Begin(*now, &Call{Tenant: client.Tenant(1), Deadline: deadline})
	}
	return thread
}

func TestRetriesLeaveAFewAtATimeAndNoneIsForgotten(t *testing.T) {
	now := time.Second
	thread := beginUnanswered(t, &now, 2*maxRetries+1, time.Hour)
	thread.Send()
	now += time.Minute
	for turn, want := range []int{maxRetries, maxRetries, 1, 0} {
		thread.Receive()
		if sent := thread.Send(); sent != want {
			t.Errorf("turn %d sent %d retries; want %d", turn, sent, want)
		}
	}
}

func TestACallThatIsPastItsDeadlineGivesUpWithoutARequest(t *testing.T) {
	now := time.Minute
	thread := beginUnanswered(t, &now, 1, time.Second)
	if sent := thread.Send(); sent != 0 || len(thread.Done) != 1 || thread.Done[0].Err != context.DeadlineExceeded {
		t.Errorf("sent %d requests, and ended %v; want none, and one call that gave up", sent, thread.Done)
	}
}
