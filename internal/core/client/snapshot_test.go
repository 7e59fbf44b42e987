package client

import (
	"testing"
	"testing/cryptotest"

	"github.com/ledgerline/tso/internal/base/entropy"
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

// The kernel has not been told of the restore, so it gives the restored client the same random numbers again.
func TestClientRestoredWithoutNewRandomNumbersTakesNoRecordedReply(t *testing.T) {
	original, restored := begin(t), begin(t)
	original.core.config.Rand, restored.core.config.Rand = entropy.NewRand(), entropy.NewRand() // As in every shell.
	cryptotest.SetGlobalRandom(t, 1)
	original.call(1)
	recorded := original.sentTo("primary")
	cryptotest.SetGlobalRandom(t, 1)
	call := restored.call(1)
	restored.issue(recorded, 200)
	if call.First != 0 {
		t.Error("the restored client took the recorded reply")
	}
}
