package main

// copyBugs break the rules by which a member that is restored from a snapshot does no harm: see clones.go in package store.
var copyBugs = []bug{
	plant("unreserved-append", "a restored leader appends without a reservation").
		caughtBy(simulator+"clones", "TestRestoredLeaderUndoesNothing").
		caughtBy(simulator+"clones", "TestRestoredLeaderAndABareMajorityKeepAConfirmedCommand"),
	plant("place-given-twice", "a restored leader gets a place that its original has").
		caughtBy(simulator+"clones", "TestLeaderWhoseOriginalStillRunsUndoesNothing"),
	plant("original-reservation", "a restored leader counts its original's reservations").
		caughtBy(simulator+"clones", "TestRestoredLeaderCountsNoAnswerToItsOriginal"),
	plant("believed-commit", "a restored leader is believed about what is committed").
		caughtBy(simulator+"clones", "TestRestoredLeaderConfirmsNoStaleCatalog"),
	plant("read-skips-command", "a read passes over a command").
		caughtBy(simulator+"clones", "TestRestoredLeaderConfirmsNoStaleCatalog"),
	plant("read-skips-revocation", "a read passes over a revocation").
		caughtBy(simulator+"leaders", "TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys"),
	plant("provisional-own-catalog", "a provisional member grants from its own catalog").
		caughtBy(simulator+"restarts", "TestProvisionalMemberWithAnOldDiskGrantsToNoDismissedServer"),
	plant("provisional-credulous", "a provisional member believes the others against its own log").
		caughtBy(simulator+"restarts", "TestProvisionalMemberGrantsToNoServerThatItsOwnLogDismisses"),
	plant("diskless-own-log", "a provisional member that was diskless goes by its own log").
		caughtBy(simulator+"restarts", "TestMemberThatWasDisklessGrantsToNoServerThatAnotherLogDismisses"),
	plant("provisional-own-keys", "a provisional member confirms its revoked keys by itself").
		caughtBy(simulator+"restarts", "TestProvisionalMemberConfirmsNoStaleListOfRevokedKeys"),
	plant("pending-revocation", "a member's shell ignores a revocation that its read passed over").
		caughtBy("test/disks", "TestStuckRevocationStopsOnlyTheThief"),
	plant("read-awaits-all", "a read waits for every entry to be committed").
		caughtBy(simulator+"leaders", "TestReadsEndThoughEntriesAreNotCommitted"),
	plant("second-vote", "a restored candidate gets a second vote").
		caughtBy(simulator+"clones", "TestRestoredCandidateWinsNoTermWithAnotherLog"),
	plant("original-votes", "a restored candidate counts its original's votes").
		caughtBy(simulator+"clones", "TestRestoredCandidateWinsNoTermWithAnotherLog"),
	plant("commits-any-entry", "a restored follower commits whatever it holds").
		caughtBy(simulator+"clones", "TestRestoredFollowerAppliesNoEntryThatWasReplaced"),
	plant("restored-unheard", "a restored member is ignored until its clock has caught up").
		caughtBy(simulator+"clones", "TestRestoredMemberIsHeardThoughItsClockHasGoneBack"),
}
