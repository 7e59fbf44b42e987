package main

const (
	fleetScenarios = simulator + "fleets"
	sharedEntries  = "TestLargeFleetsRaisesAndRegistrationsShareEntries"
	batchedChanges = "TestStreamOfChangesReachesALargeFleetInBatchesAndDrawsFewMarks"
)

// budgetBugs let a large fleet take more of a member's time than its budget.
var budgetBugs = []bug{
	plant("registrations-alone", "each registration of a large fleet has an entry to itself").caughtBy(fleetScenarios, sharedEntries),
	plant("raises-unspaced", "a large fleet's raises keep the leader committing").caughtBy(fleetScenarios, sharedEntries),
	plant("deltas-unspaced", "each of a stream of changes goes to every server at once").caughtBy(fleetScenarios, batchedChanges),
	plant("marks-unspaced", "each of a stream of changes draws a mark from every server").caughtBy(fleetScenarios, batchedChanges),
	plant("handshake-draws-copies", "the wait for a key counts as blocked UDP").
		caughtBy("internal/core/fallback", "TestWaitForAHandshakeDrawsNoCopies"),
}
