package main

// gatherBugs break the rules of gathered rounds: see gather.go in packages server and store/grant.
var gatherBugs = []bug{
	plant("any-offer", "a member accepts any offer of a gathered round").
		caughtBy(simulator+"clones", "TestClonesWhoseRoundsAreGatheredRepeatNothing"),
	plant("gathers-dismissed", "a dismissed server's rounds are still gathered").
		caughtBy("internal/core/store/grant", "TestMemberGivesAReceiptOnlyWhereItWouldGrant"),
	plant("gathered-untold-successor", "a gathered round does not say what was taken").
		caughtBy(simulator+"gathering", "TestSuccessorStartsAboveWhatOnlyAGatheredRoundConfirmed"),
	plant("gathered-hides-keys", "a gathered round hides a revocation").
		caughtBy("internal/core/store/grant", "TestMemberGivesAReceiptOnlyWhereItWouldGrant"),
}
