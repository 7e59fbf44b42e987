package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Both copies have sent the request, and its reply reaches each: it was unread in the socket at the snapshot.
func TestCallUnderWayAtASnapshotGetsNoRepeat(t *testing.T) {
	if knownbug.Expect(t, `both copies got`) {
		return
	}
	var calls []*Call
	for _, s := range []*fixture{begin(t), begin(t)} { // These have the same memory, since a core is deterministic.
		calls = append(calls, s.call(1))
		s.issue(s.sentTo("primary"), 200)
	}
	if calls[0].First == calls[1].First {
		t.Errorf("both copies got %d", calls[0].First)
	}
}
