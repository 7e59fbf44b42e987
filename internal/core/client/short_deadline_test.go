package client

import (
	"testing"
	"time"
)

// A limited tenant's server refuses such a request, and the caller leaves before the repeat is answered.
func TestQuietCallWithoutUDPProvesNoPathIfItsCallerCannotWaitTwoRoundTrips(t *testing.T) {
	s := begin(t)
	s.call(1)
	request := s.sentTo("primary")
	s.pass(50 * ms)
	s.onStream(request, s.values(1000))
	s.live(6*time.Second, silence)
	s.start(&Call{Tenant: 1, Count: 1, Patience: 90 * ms})
	if s.sentTo("primary").Unheard {
		t.Error("with a deadline of 90 ms, the call needs two round trips of 50 ms")
	}
}
