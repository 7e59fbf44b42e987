package main

// gatherBugs break the rules of gathered rounds: see gather.go in packages server and store/grant.
var gatherBugs = []bug{
	plant("a member accepts any offer of a gathered round", "core/store/grant/gather.go",
		" && offer.Round > max(h.round, h.linked) && slices.Contains(offer.EarlierLinks(), h.link)", "").
		caughtBy(simulator+"clones", "TestClonesWhoseRoundsAreGatheredRepeatNothing"),
	plant("a dismissed server's rounds are still gathered", "core/store/grant/gather.go",
		" || h.server.State != catalog.Live", "").caughtBy("internal/core/store/grant", "TestMemberGivesAReceiptOnlyWhereItWouldGrant"),
	plant("a gathered round does not say what was taken", "core/server/gather.go",
		", Taken: s.current.closing.taken", "").caughtBy(simulator+"gathering", "TestSuccessorStartsAboveWhatOnlyAGatheredRoundConfirmed"),
	plant("a gathered round hides a revocation", "core/store/grant/gather.go",
		" && offers.KeysAt >= g.standing.KeysAt", "").caughtBy("internal/core/store/grant", "TestMemberGivesAReceiptOnlyWhereItWouldGrant"),
}
