package tso

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// To the client, this looks just like TestHugeValueStopsNoTenantOnceItsSenderMayBeRevoked.
func TestRevocationLiftsNoMarkOfAForcedAdvanceThatWasLost(t *testing.T) {
	if knownbug.Expect(t, `got 1001`) {
		return
	}
	cell := startFakeCell(t, clusterOf(1, stamp.Span(48*time.Hour), 1))
	client := dialFakeCells(t, cell)
	mustGet(t, client, 1)
	client.startOvers.Add(1)
	cell.become(clusterOf(1, 1000, 1))
	awaitStepBack(t, client)
}
