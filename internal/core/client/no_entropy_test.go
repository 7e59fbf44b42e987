package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// The kernel has not been told of the restore, the processor has no generator, and the clock repeats to the nanosecond.
func TestClientRestoredWithNoSourceOfNewNumbersTakesNoRecordedReply(t *testing.T) {
	if knownbug.Expect(t, `took the recorded reply`) {
		return
	}
	defer func(fresh func() uint64) { entropy.Fresh = fresh }(entropy.Fresh)
	entropy.Fresh = func() uint64 { return 1 }
	TestClientRestoredWithoutNewRandomNumbersTakesNoRecordedReply(t)
}
