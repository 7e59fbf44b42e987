package main

// copyBugs break the rules by which a member that is restored from a snapshot does no harm: see clones.go in package store.
var copyBugs = []bug{
	plant("a restored leader appends without a reservation", "core/store/reserve/reserve.go",
		"q.data[0], quorum.Among(voters, has)", "q.data[0], true || quorum.Among(voters, has)").
		and("core/store/replica/clones.go", "\tr.askToReserve(request)\n", "\tr.appendReserved()\n").
		caughtBy(simulator+"clones", "TestRestoredLeaderUndoesNothing").caughtBy(simulator+"clones", "TestRestoredLeaderAndABareMajorityKeepAConfirmedCommand"),
	plant("a restored leader gets a place that its original has", "core/store/reserve/reserve.go",
		"if !appended.Before(held.Entry) ||", "if true || !appended.Before(held.Entry) ||").
		caughtBy(simulator+"clones", "TestLeaderWhoseOriginalStillRunsUndoesNothing"),
	plant("a restored leader counts its original's reservations", "core/store/reserve/reserve.go",
		"\thash.Write(data)\n", "").
		caughtBy(simulator+"clones", "TestRestoredLeaderCountsNoAnswerToItsOriginal"),
	plant("a restored leader is believed about what is committed", "core/store/reads/queue.go",
		"known && (!own.Catalog.Applied.Before(saved) ||", "known && (true ||").
		caughtBy(simulator+"clones", "TestRestoredLeaderConfirmsNoStaleCatalog"),
	plant("a read passes over a command", "core/store/reads/scan.go",
		"c == WholeCatalog && !cmd.Routine()", "false").
		caughtBy(simulator+"clones", "TestRestoredLeaderConfirmsNoStaleCatalog"),
	plant("a read passes over a revocation", "core/store/reads/queue.go",
		"pending = append(pending, d.keys...)", "").
		caughtBy(simulator+"leaders", "TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys"),
	plant("a provisional member grants from its own catalog", "core/store/replica/provisional.go",
		"if furthest.Applied.Before(other.Applied) {", "if false {").
		caughtBy(simulator+"restarts", "TestProvisionalMemberWithAnOldDiskGrantsToNoDismissedServer"),
	plant("a provisional member believes the others against its own log", "core/store/replica/provisional.go",
		"slices.Contains(dismissed, s.Incarnation)", "len(dismissed) < 0").
		caughtBy(simulator+"restarts", "TestProvisionalMemberGrantsToNoServerThatItsOwnLogDismisses"),
	plant("a provisional member that was diskless goes by its own log", "core/store/replica/provisional.go",
		"if c.Diskless.Member == r.config.Self {", "if false {").
		caughtBy(simulator+"restarts", "TestMemberThatWasDisklessGrantsToNoServerThatAnotherLogDismisses"),
	plant("a provisional member confirms its revoked keys by itself", "core/store/reads/queue.go",
		"!r.hasKeysOf(own.Provisional)", "false").
		caughtBy(simulator+"restarts", "TestProvisionalMemberConfirmsNoStaleListOfRevokedKeys"),
	plant("a member's shell ignores a revocation that its read passed over", "node/keys.go",
		"len(pending) > 0", "false").
		caughtBy("test/disks", "TestStuckRevocationStopsOnlyTheThief"),
	plant("a read waits for every entry to be committed", "core/store/reads/queue.go",
		"pending, current := q.passOver(own, r)", "pending, current := []ids.RevokedKey(nil), false").
		caughtBy(simulator+"leaders", "TestReadsEndThoughEntriesAreNotCommitted"),
	plant("a restored candidate gets a second vote", "core/store/replica/clones.go",
		"case kind == pb.MsgVote && term", "case false && term").
		caughtBy(simulator+"clones", "TestRestoredCandidateWinsNoTermWithAnotherLog"),
	plant("a restored candidate counts its original's votes", "core/store/replica/clones.go",
		"&& subject != r.log.Last():", "&& false:").
		caughtBy(simulator+"clones", "TestRestoredCandidateWinsNoTermWithAnotherLog"),
	plant("a restored follower commits whatever it holds", "core/store/replica/clones.go",
		"&& !r.log.Holds(entry)", "&& entry.Revision > r.log.Last().Revision").
		and("core/store/replica/clones.go", "r.log.Last().Term != term || ", "").
		caughtBy(simulator+"clones", "TestRestoredFollowerAppliesNoEntryThatWasReplaced"),
	plant("a restored member is ignored until its clock has caught up", "core/store/peers/heartbeats.go",
		"return t.Reachable(p) && origin.Nonce", "return origin.Nonce").
		caughtBy(simulator+"clones", "TestRestoredMemberIsHeardThoughItsClockHasGoneBack"),
}
