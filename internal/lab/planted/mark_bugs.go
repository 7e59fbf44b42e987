package main

// markBugs break the rules by which servers halt a store that has gone back: see halt.go in package store.
var markBugs = []bug{
	plant("a store that lacks a mark's entry goes on", "core/store/replica/halt.go",
		"if !r.Halted() {", "if true {").
		caughtBy(simulator+"recovery", "TestStoreRestoredFromSnapshotsDeniesNoConfirmedTenant"),
	plant("a store registers a server whose mark it lacks", "core/store/propose.go",
		"p.Register.Mark != nil &&", "false &&").
		caughtBy(simulator+"recovery", "TestServerServesUnderNoRestoredStoreThoughItsMarksAreLostOnTheWay"),
	plant("a mark is compared by its revision alone", "core/catalog/history.go",
		"containedIf(digest == entry.Digest)", "containedIf(digest == entry.Digest || true)").
		caughtBy("internal/core/catalog", "TestMarkIsAdmittedOnlyByTheHistoryThatMadeIt"),
	plant("a mark's command is taken for present", "core/catalog/history.go",
		"return containedIf(found)", "return containedIf(found || true)").
		caughtBy(simulator+"recovery", "TestLateWitnessOfALostCommandHaltsTheStore"),
	plant("a member gives up the only log that has a command", "core/store/replica/join.go",
		"&& r.keepsLogFrom(image, c)", "&& false").and("core/store/replica/only_copy.go", "&& r.keepsLogFrom(image, c)", "&& false").
		caughtBy(simulator+"recovery", "TestHaltedStoreOverwritesNoLogThatHasTheLostCommand"),
	plant("a mark needs no signature", "core/catalog/trail.go",
		" || !c.Signed(mark)", "").
		caughtBy(simulator+"recovery", "TestThiefWithAServersKeyHaltsNoStore"),
	plant("a restart does not pass a waived mark's limit", "core/catalog/trail.go",
		"min(w.Limit, maxTime)", "0").
		caughtBy(simulator+"recovery", "TestTwoOldDisksAndSlowClocksSendNothingBack"),
	plant("a mark's lost command needs no operator", "core/store/witness/proofs.go",
		"return !p.waived && ", "return false && ").
		caughtBy(simulator+"recovery", "TestRestartedServersKeepTwoOldDisksFromUndoingAnAdvance"),
	plant("a server that starts ignores the mark in its file", "node/server.go",
		"config.Memories = files.load()", "_ = files.load()").
		caughtBy("test/recovery", "TestStoreThatHasLostAnAdvanceIsRestoredAboveIt"),
}
