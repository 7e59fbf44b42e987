package main

// storeBugs break the rules by which one old disk loses nothing: see enough.go in package store.
var storeBugs = []bug{
	plant("an odd store restarts from a bare majority", "core/store/member.go",
		"config.TrustClocks && !config.Strict", "!config.Strict").
		caughtBy(simulator, "TestOldDiskWithClocksSetBackSendsNoTimestampBack"),
	plant("an odd store forms with no flag", "core/store/enough.go",
		"even(m.config.Peers) ||", "true ||").
		caughtBy(simulator, "TestOddNumberOfMembersFormsNoStoreWithoutAFlagAndSaysWhy"),
	plant("an odd store waits for every member", "core/store/enough.go",
		"present >= enough(len(members)) ||", "present == len(members) || even(members) && present >= enough(len(members)) ||").
		caughtBy(simulator, "TestFourOfFiveMembersAreEnoughForARestart"),
	plant("an odd store waits though a majority is proven", "core/store/enough.go",
		"sound >= enough(len(members))-1", "sound > len(members)").
		caughtBy(simulator, "TestProvenMajorityOfAnOddStoreFinishesARestartAlone"),
	plant("an odd store that only the log tells of restarts from a bare majority", "core/store/enough.go",
		"append(m.loggedMembers(), m.latest.Members)", "[][]ids.Address{m.latest.Members}").
		caughtBy(simulator, "TestRestartWaitsForEnoughOfTheMembersThatItsLogLeaves"),
	plant("an odd store counts a member that has not entered its restart", "core/store/enough.go",
		"return ids.EraOf(p.heartbeat.Term) >= era", "return true").
		and("core/store/restart.go", "\tm.followIntoEra()\n", "").
		caughtBy(simulator, "TestRestartOfFiveCountsOnlyMembersThatHaveEnteredIt"),
	plant("an odd store waits for ever for a member to enter its restart", "core/store/restart.go",
		"\tm.followIntoEra()\n", "").
		caughtBy(simulator, "TestRestartOfFiveCountsOnlyMembersThatHaveEnteredIt"),
	plant("an odd store confirms a command on a bare majority", "core/store/saved.go",
		"if held.at > safe {", "if held.at > safe && false {").
		caughtBy(simulator, "TestOldDiskUndoesNoConfirmedCommand"),
	plant("an odd store confirms a rebalance that finds nothing to do", "core/store/balance.go",
		"m.conclude([]catalog.Outcome{{Request: request}})", "m.Outcomes = append(m.Outcomes, catalog.Outcome{Request: request})").
		caughtBy(simulator, "TestRebalanceWithNothingToDoIsNotConfirmedOnTooFewDisks"),
	plant("an odd store never confirms what a slow disk must save", "core/store/saved.go",
		"ok && outcome.Repeat {", "ok && false {").
		caughtBy(simulator, "TestCommandIsConfirmedThoughOneDiskIsSlow"),
	plant("an odd store confirms nothing until a removal has settled", "core/store/saved.go",
		"if spare < 0 {", "if spare < 0 || len(membership.Unsaved) > 0 {").
		caughtBy(simulator, "TestRemovingOneOfTwoDeadMembersStopsNoConfirmation"),
	plant("an odd store or an even one confirms nothing", "core/store/saved.go",
		"if held.at > safe {", "if held.at > safe || true {").
		caughtBy(simulator, "TestPromisesHoldUnderSeededFaults"),
	plant("an odd store restarts while its old leader can still commit", "core/store/enough.go",
		"return ids.EraOf(p.heartbeat.Term) >= era", "return true").
		and("core/store/restart.go", "\tm.followIntoEra()\n", "").
		caughtBy(simulator, "TestRestartLosesNothingThatAReachableLeaderIsStillSaving"),
	plant("an odd store's eras name no members", "core/store/eras.go",
		"m.config.TrustClocks && m.cluster != 0", "false").
		caughtBy(simulator, "TestTwoRestartsAtOneReadingOfTheClockTakeDifferentEras"),
	plant("an even store counts its eras once they are ahead of the clock", "core/store/eras.go",
		"lead > uint64(2*catalog.ClockSkew/eraGrain) {", "false {").
		caughtBy(simulator, "TestTwoRestartsFromTwoOldDisksTakeDifferentErasThoughClocksWereAhead"),
	plant("an odd store's server stays in a lost era", "core/server/renew.go",
		"&& s.eraIsLost() {", "&& false {").
		caughtBy(simulator, "TestServerThatRanInALostEraServesInTheNext"),
	plant("an odd store believes a lost era with a higher number", "core/store/peers.go",
		"return m.beginsEra(membership.Updated.Term) &&", "return false &&").
		caughtBy(simulator, "TestLostEraWithAHigherNumberStopsNoFailover"),
	plant("an odd store believes a lost era that changed its members", "core/store/peers.go",
		"m.catalog.Membership.Includes(membership)", "m.catalog.Membership.Since == membership.Since").
		caughtBy(simulator, "TestRemovalInALostEraStopsNoFailover"),
	plant("an odd store keeps a lost era that it heard of while it did not work", "core/store/restart.go",
		"\tm.forgetLostEra()\n", "").
		caughtBy(simulator, "TestLostEraThatReturnsAtABadMomentStopsNoFailover"),
	plant("an odd store's lost entries leave an incarnation alive", "core/server/groups.go",
		"era != 0 && era != ids.EraOf(d.Position.Term)", "era != era").
		caughtBy(simulator, "TestServerThatStoppedBeforeARestartServesAfterIt").
		caughtBy("internal/core/server", "TestUnregisteredServerTakesANewIncarnationInEachEra"),
	fencesUnregistered("a server confirms seals before it is registered").
		caughtBy("internal/core/server", "TestUnregisteredServerConfirmsNoSeal"),
	fencesUnregistered("an odd store takes a fence from before its restart").
		and("core/server/groups.go", "era != 0 && era != ids.EraOf(d.Position.Term)", "era != era").
		caughtBy(simulator, "TestFenceFromBeforeARestartConfirmsNoLaterSeal"),
	plant("an odd store uses a forced advance that too few have saved", "core/catalog/offsets.go",
		`case absent != "":`, `case absent != "" && !op.Force:`).
		and("core/store/saved.go", "ByEnough: m.safeRevision()", "ByEnough: m.catalog.Applied.Revision").
		caughtBy(simulator, "TestOldDiskUndoesNoForcedAdvance"),
	plant("a strict store ignores the members that only its log adds", "core/store/enough.go",
		"return m.membersAfterLatest(m.unapplied())", "return nil").
		caughtBy(simulator, "TestStrictRestartWaitsForAMemberThatItsLogAdds"),
	plant("a strict store waits only for enough of the members that its log adds", "core/store/restart.go",
		" || m.lacksLoggedMember()", "").
		caughtBy(simulator, "TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds"),
	plant("a strict store counts a member whose log it ignores", "core/store/restart.go",
		" || !m.all(m.agrees)", "").
		and("core/store/enough.go", "case !m.agrees(p):\n\t\treturn false", "case !m.agrees(p):\n\t\treturn true").
		caughtBy(simulator, "TestStrictRestartComparesTheLogOfAMemberThatDisagrees"),
	unconfirmed("a server answers from a lease that old disks or its own past have outlived", "true").
		caughtBy(simulator, "TestOldDisksWaitOutALeaseThatTheyNeverKnew").
		caughtBy(simulator, "TestServerRestoredWithinTheReplyWindowRepeatsNothing"),
	plant("an even store confirms a command only when every member has saved it", "core/store/saved.go",
		"if held.at > safe {", "if held.at > safe || !m.all(m.voter) {").
		caughtBy(simulator, "TestPromisesHoldUnderSeededFaults"),
	plant("an even store waits for its clocks", "core/store/time.go",
		"doubt == m.wallLag() || m.config.TrustClocks && enoughOf(&m.latest) > m.majority()", "true").
		caughtBy(simulator, "TestEvenStoreRestartsUnderAnyClocks"),
	plant("an even store restarts by its slowest clock", "core/store/time.go",
		"len(walls) > 2 {", "false {").
		caughtBy(simulator, "TestTwoOldDisksAndOneSlowClockSendNoTimestampBack"),
	plant("an even store waits for a majority of disks that are not empty", "core/store/join.go",
		"&& even(m.latest.Members) &&", "&& false &&").
		caughtBy(simulator, "TestEvenStoreServesWithAMajorityOfWhichOneDiskIsEmpty").
		caughtBy(simulator, "TestStoreOfTwoSurvivesOneEmptyDisk"),
	plant("an even store restarts from half of its disks", "core/store/join.go",
		"!m.covers(m.latest.Members, m.hasDisk) && !m.overruled(m.self.address)", "false").
		caughtBy(simulator, "TestOldDiskAndTwoFormerMembersStartNoSecondStore").
		caughtBy(simulator, "TestOneOldDiskOfAStoreOfTwoStartsNoSecondStoreWithAWipedFormerMember"),
	plant("an even store's member answers a call for votes from before it started", "core/store/health.go",
		" && sent.Sent >= p.firstSent", "").
		caughtBy(simulator, "TestVotesFromBeforeTwoOldDisksElectNobody"),
	plant("an odd store's member stops for late heartbeats of an earlier cluster", "core/store/member.go",
		"!m.reachable(p) && (m.Outsider()", "(m.Outsider()").
		caughtBy(simulator, "TestLateHeartbeatsOfAnEarlierClusterStopNoMember"),
	plant("a removed member stops for one process of another cluster", "core/store/heartbeat.go",
		"len(foreign) >= lease.Majority(len(expected))", "len(foreign) >= lease.Majority(len(expected)) || m.Outsider() && len(foreign) > 0").
		caughtBy(simulator, "TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses"),
}

// fencesUnregistered makes a server confirm the seals in its view before it has a lease to begin a round under.
func fencesUnregistered(name string) bug {
	return plant(name, "core/server/renew.go", "Stopped: s.current.stopped,", "Stopped: s.current.stopped, Fenced: s.view.Changed,")
}
