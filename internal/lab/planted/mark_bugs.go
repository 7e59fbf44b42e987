package main

// markBugs break the rules by which servers halt a store that has gone back: see halt.go in package store.
var markBugs = []bug{
	plant("no-halt", "a store that lacks a mark's entry goes on").
		caughtBy(simulator+"recovery", "TestStoreRestoredFromSnapshotsDeniesNoConfirmedTenant"),
	plant("unadmitted-server", "a store registers a server whose mark it lacks").
		caughtBy(simulator+"recovery", "TestServerServesUnderNoRestoredStoreThoughItsMarksAreLostOnTheWay"),
	plant("mark-by-revision", "a mark is compared by its revision alone").
		caughtBy("internal/core/catalog", "TestMarkIsAdmittedOnlyByTheHistoryThatMadeIt"),
	plant("command-assumed", "a mark's command is taken for present").
		caughtBy(simulator+"recovery", "TestLateWitnessOfALostCommandHaltsTheStore"),
	plant("only-log-given-up", "a member gives up the only log that has a command").
		caughtBy(simulator+"recovery", "TestHaltedStoreOverwritesNoLogThatHasTheLostCommand"),
	plant("unsigned-mark", "a mark needs no signature").
		caughtBy(simulator+"recovery", "TestThiefWithAServersKeyHaltsNoStore"),
	plant("waived-limit", "a restart does not pass a waived mark's limit").
		caughtBy(simulator+"recovery", "TestTwoOldDisksAndSlowClocksSendNothingBack"),
	plant("no-operator", "a mark's lost command needs no operator").
		caughtBy(simulator+"recovery", "TestRestartedServersKeepTwoOldDisksFromUndoingAnAdvance"),
	plant("committee-for-any-command", "the committee confirms a command that is not routine").
		caughtBy(simulator+"recovery", "TestMostServersSaveACommandThatIsNoPartOfAStream"),
	plant("committee-after-a-lull", "the committee confirms a command long after the last that most servers have saved").
		caughtBy(simulator+"recovery", "TestMostServersSaveACommandThatIsNoPartOfAStream"),
	plant("committee-after-a-late-entry", "the committee's window begins when an old command is applied").
		caughtBy("internal/core/store", "TestCommitteeConfirmsNeitherAMoveNorTheSequelOfAnEntryThatWasAppliedLate"),
	plant("committee-for-a-move", "the committee confirms a move that a routine command's entry has decided").
		caughtBy("internal/core/store", "TestCommitteeConfirmsNeitherAMoveNorTheSequelOfAnEntryThatWasAppliedLate"),
	plant("committee-need-not-save", "a command in a stream waits for no file").
		caughtBy(simulator+"recovery", "TestEachCommandOfAStreamIsInFiveFilesAndOneOfTheLastSecondInMost"),
	plant("unread-files-pass", "an init goes ahead though a server's files are unread").
		caughtBy(simulator+"recovery", "TestInitWaitsForAServerWhoseFilesDoNotArrive"),
	plant("go-ahead-before-files", "a restore takes a go-ahead that was given before a server's files were read").
		caughtBy("internal/core/store", "TestGoAheadCountsOnlyIfItWasAskedForAfterTheLastFileWasRead"),
	plant("usual-limit-for-files", "a member drops a server's files if they list many keys").
		caughtBy("internal/node", "TestLargestValueOfEveryFieldIsRead"),
	plant("lagging-member-is-sure", "a member that lags tells a server that its cluster has no tenants").
		caughtBy(simulator+"recovery", "TestLaggingMemberLeadsNoServerIntoAClusterThatItWouldRefuse"),
	plant("mark-vouches-for-view", "a server reports a saved mark though its view lacks the command").
		caughtBy(simulator+"recovery", "TestRevocationIsConfirmedOnlyOnceMostFilesHaveItsKey").
		caughtBy(simulator+"recovery", "TestAdvanceIsConfirmedOnlyOnceMostFilesHaveItsOffset"),
	plant("cell-revoked-key", "a leader believes another cell's key that is revoked in its own").
		caughtBy("internal/auth/trust", "TestCallsToAnotherCellRefuseTheKeysThatAreRevokedHere"),
	plant("mark-file-ignored", "a server that starts ignores the mark in its file").
		caughtBy("test/recovery", "TestStoreThatHasLostAnAdvanceIsRestoredAboveIt"),
}
