package main

// clientBugs let an outcome past the checks of the Go client's shell, or give the agent's caller a wrong one.
var clientBugs = []bug{
	plant("a reply's calls end without a revocation check", "../events.go",
		"c.conn.BelievesNow(source) && c.keepTo(cluster)", "c.keepTo(cluster)").
		caughtBy("test/revocation", "TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds"),
	plant("a call that does not block skips the checks of its outcome", "../events.go",
		"if final {", "if final || true {").
		caughtBy(".", "TestPendingCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone"),
	plant("the agent gives a caller the values of another cluster", "node/agent/call.go",
		"answer.Cluster != s.cluster:", "false:").
		caughtBy("internal/node/agent", "TestCallerThatNamesAnotherClusterGetsNoValue"),
}
