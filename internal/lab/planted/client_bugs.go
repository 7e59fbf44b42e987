package main

// clientBugs let an outcome past the checks of the Go client's shell, or give the agent's caller a wrong one.
var clientBugs = []bug{
	plant("unchecked-reply", "a reply's calls end without a revocation check").
		caughtBy("test/revocation", "TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds"),
	plant("unchecked-outcome", "a call that does not block skips the checks of its outcome").
		caughtBy(".", "TestPendingCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone"),
	plant("foreign-values", "the agent gives a caller the values of another cluster").
		caughtBy("internal/node/agent", "TestCallerThatNamesAnotherClusterGetsNoValue"),
}
