package tso

import (
	"context"
	"errors"
	"testing"
	"time"
)

// endEvent wakes finished calls after it has freed the lock, and a call's context can end in between.
// If the call then returned, its wake-up would reach the next call to use the same waiter, which has no timestamp yet.
func TestCallThatIsCancelledAsItFinishesTakesItsOwnWakeUp(t *testing.T) {
	c, err := Dial(t.Context(), []string{"127.0.0.1:1"})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithCancel(t.Context())
	returned := make(chan error)
	go func() {
		_, err := c.Next(ctx, 1)
		returned <- err
	}()
	for c.Stats().Calls == 0 {
		time.Sleep(time.Millisecond)
	}

	c.mu.Lock()
	c.core.Fail(ErrForbidden)
	finished := c.core.Done[0].Owner.(*waiter)
	c.core.Done = nil
	c.mu.Unlock()
	cancel()

	select {
	case err := <-returned:
		t.Fatalf("Next returned %v while its wake-up was still to come", err)
	case <-time.After(100 * time.Millisecond):
	}
	finished.done <- struct{}{}
	if err := <-returned; !errors.Is(err, ErrForbidden) {
		t.Errorf("Next = %v; want the outcome that the core gave it", err)
	}
}
