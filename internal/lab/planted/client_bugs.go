package main

const (
	onlySuccessors = "TestClientFollowsOnlyTheSuccessorOfItsCluster"
	neverMissed    = "TestTenantThatMovesAtAnyMomentIsNeverMissed"
)

// clientBugs let an outcome past the checks of the Go client's shell, or give the agent's caller a wrong one.
var clientBugs = []bug{
	plant("unchecked-reply", "a reply's calls end without a revocation check").
		caughtBy("test/revocation", "TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds"),
	plant("unchecked-outcome", "a call that does not block skips the checks of its outcome").
		caughtBy(".", "TestPendingCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone"),
	plant("foreign-values", "the agent gives a caller the values of another cluster").
		caughtBy("internal/node/agent", "TestCallerThatNamesAnotherClusterGetsNoValue"),

	// Restored clusters.
	plant("follow-strangers", "a client follows a cluster that was restored from another's backup").caughtBy(".", onlySuccessors),
	plant("follow-earlier-restore", "a client follows an earlier restore of the same backup").caughtBy(".", onlySuccessors),
	plant("follow-ancestor", "a client follows an ancestor whose clocks were ahead").caughtBy(".", onlySuccessors),
	plant("follow-despite-option", "a client that was given its cluster's ID follows another").caughtBy(".", onlySuccessors),

	// Cells.
	plant("search-ignores-news", "a search takes answers from before a move for the last word").caughtBy("internal/core/cellsearch", neverMissed),
	plant("search-ignores-arrival", "a tenant between two cells is unknown").caughtBy("internal/core/cellsearch", neverMissed),
	plant("search-ignores-circle", "a tenant that moves to and fro is unknown").caughtBy("internal/core/cellsearch", neverMissed),
	plant("old-verdict-for-new-call", "a call is told that its tenant is unknown by answers from before it began").
		caughtBy(".", "TestTenantThatIsCreatedDuringASearchIsNotUnknownToLaterCalls"),
	plant("silent-home-trusted", "a client waits for a dead cell that its tenant has left").caughtBy(".", "TestTenantIsFoundThoughTheCellThatItLeftIsDown"),
	plant("replaced-cell-serves", "a client takes values from a cell in whose place another was restored").
		caughtBy(".", "TestCellThatWasRestoredIntoAnotherIsNeverUsedAgain"),
	plant("bounds-of-one-cell", "the minimum is that of the last cell to answer").caughtBy(".", "TestBoundsEncloseThoseOfEveryCell"),
}
