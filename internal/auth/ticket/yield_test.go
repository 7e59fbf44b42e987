package ticket

import (
	"testing"
	"time"
)

// A silent store makes a client doubt its ticket, but the servers may still accept it. So the client's retries must go on.
func TestClientWithATicketDoesNotWaitForTheNext(t *testing.T) {
	client := newFixture().client
	client.queued.Lock() // A fetch waits for its turn.
	defer client.queued.Unlock()
	returned := make(chan struct{})
	go func() {
		client.Yield()
		close(returned)
	}()
	select {
	case <-returned:
	case <-time.After(10 * time.Second):
		t.Error("the client's timers were held up for 10 s")
	}
}
