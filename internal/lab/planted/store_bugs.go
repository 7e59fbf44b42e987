package main

// storeBugs break the rules by which one old disk loses nothing: see package quorum.
var storeBugs = []bug{
	plant("an odd store has no vacant seat", "base/quorum/quorum.go",
		"(r.members + 1) / 2", "r.members / 2").
		and("core/store/replica/seats.go", "pb.ConfChangeAddNode", "pb.ConfChangeAddLearnerNode").
		caughtBy(simulator+"restarts", "TestReplacingAMemberOfFourSendsNoTimestampBack").
		caughtBy(simulator+"members", "TestOldDiskAndEmptyDiskSendNothingBackAfterARemoval").
		caughtBy(simulator+"clones", "TestRestoredMemberSendsNothingBack").
		caughtBy(simulator+"leaders", "TestRestoredLeaderConfirmsNoStaleKeysBehindAChangeOfMembers"),
	plant("an odd store's Raft loses the vacant seat with a snapshot", "core/store/replica/seats.go",
		"message.GetType() == pb.MsgSnap", "false").
		caughtBy(simulator+"members", "TestMemberThatCaughtUpByASnapshotCountsTheVacantSeat"),
	plant("an odd store forms", "core/store/replica/seats.go",
		"!quorum.Of(len(r.config.Peers)).HasVacantSeat()", "!quorum.Of(4).HasVacantSeat()").
		caughtBy(simulator+"members", "TestOddNumberOfMembersFormsNoStoreAndSaysWhy"),
	plant("an even store counts its eras once they are ahead of the clock", "core/store/replica/eras.go",
		"lead > uint64(2*catalog.ClockSkew/eraGrain) {", "false {").
		caughtBy(simulator+"restarts", "TestTwoRestartsFromTwoOldDisksTakeDifferentErasThoughClocksWereAhead"),
	plant("a server stays in a lost era", "core/server/grants.go",
		"&& s.eraIsLost() {", "&& false {").
		caughtBy(simulator+"restarts", "TestServerThatRanInALostEraServesInTheNext"),
	plant("a store believes a lost era with a higher number", "core/store/replica/membership.go",
		"return r.beginsEra(membership.Updated.Term) &&", "return false &&").
		caughtBy(simulator+"restarts", "TestLostEraWithAHigherNumberStopsNoFailover"),
	plant("a store believes a lost era that changed its members", "core/store/replica/membership.go",
		"r.catalog.Membership.Includes(membership)", "r.catalog.Membership.Since == membership.Since").
		caughtBy(simulator+"restarts", "TestRemovalInALostEraStopsNoFailover"),
	plant("a store keeps a lost era that it heard of while it did not work", "core/store/replica/restart.go",
		"\tr.forgetLostEra()\n", "").
		caughtBy(simulator+"restarts", "TestLostEraThatReturnsAtABadMomentStopsNoFailover"),
	plant("a store's lost entries leave an incarnation alive", "core/server/groups.go",
		"era != 0 && era != ids.EraOf(d.Position.Term)", "era != era").
		caughtBy(simulator+"restarts", "TestServerThatStoppedBeforeARestartServesAfterIt").
		caughtBy("internal/core/server", "TestUnregisteredServerTakesANewIncarnationInEachEra"),
	fencesUnregistered("a server confirms seals before it is registered").
		caughtBy("internal/core/server", "TestUnregisteredServerConfirmsNoSeal"),
	fencesUnregistered("a store takes a fence from before its restart").
		and("core/server/groups.go", "era != 0 && era != ids.EraOf(d.Position.Term)", "era != era").
		caughtBy(simulator+"restarts", "TestFenceFromBeforeARestartConfirmsNoLaterSeal"),
	plant("a strict store ignores the members that its log adds", "core/store/replica/restart.go",
		" || r.lacksLoggedMember()", "").
		caughtBy(simulator+"restarts", "TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds"),
	plant("a strict store counts a member whose log it ignores", "core/store/replica/restart.go",
		" || !r.peers.Every(r.agrees)", "").
		caughtBy(simulator+"restarts", "TestStrictRestartComparesTheLogOfAMemberThatDisagrees"),
	unconfirmed("a server answers from a lease that old disks or its own past have outlived", "true").
		caughtBy(simulator+"restarts", "TestOldDisksWaitOutALeaseThatTheyNeverKnew").
		caughtBy(simulator+"clones", "TestServerRestoredWithinTheReplyWindowRepeatsNothing"),
	plant("an even store confirms a command only when every member has saved it", "core/store/apply.go",
		"m.Outcomes = append(m.Outcomes, m.catalog.Confirm(outcome))", "if m.peers.Every(m.peers.Voter) { m.Outcomes = append(m.Outcomes, outcome) }").
		caughtBy(simulator+"simulator", "TestPromisesHoldUnderSeededFaults"),
	plant("the record of a diskless member never names its savers", "core/store/replica/diskless_record.go",
		"case missing == 1:", "case missing == 1: return nil").
		caughtBy(simulator+"simulator", "TestPromisesHoldThoughOneMemberVotesFromMemory"),
	plant("an even store waits for its clocks", "core/store/walltime/median.go",
		"doubt == c.lag(now)", "true").
		caughtBy(simulator+"restarts", "TestEvenStoreRestartsUnderAnyClocks"),
	plant("a restart takes far members' clocks for fresh", "core/store/walltime/median.go",
		"lag = max(lag, p.lag)", "lag = 0").
		caughtBy("internal/core/store/walltime", "TestRestartAllowsForTheAgeOfFarMembersClocks"),
	plant("a restart trusts the rate of its monotonic clock", "core/store/walltime/reading.go",
		"return d - d/20", "return d").
		caughtBy("internal/core/store/walltime", "TestFastMonotonicClockCutsNoWaitShort").
		caughtBy("internal/core/store/walltime", "TestFastMonotonicClockCountsNoTimeThatHasNotPassed"),
	plant("an even store restarts by its slowest clock", "core/store/walltime/median.go",
		"len(walls) > 2 {", "false {").
		caughtBy(simulator+"restarts", "TestTwoOldDisksAndOneSlowClockSendNoTimestampBack"),
	plant("an even store waits for a majority of disks that are not empty", "core/store/replica/empty.go",
		"r.peers.Count(r.hasDisk) >= r.peers.Quorum().Half()", "false").
		caughtBy(simulator+"restarts", "TestEvenStoreServesWithAMajorityOfWhichOneDiskIsEmpty").
		caughtBy(simulator+"restarts", "TestStoreOfThreeSurvivesOneEmptyDisk"),
	plant("an even store restarts from half of its disks", "core/store/replica/empty.go",
		"!r.disksHoldEveryEntry() && !r.overruled(r.peers.Self.Address)", "false").
		caughtBy(simulator+"members", "TestOldDiskAndTwoFormerMembersStartNoSecondStore"),
	plant("an even store's member answers a call for votes from before it started", "core/store/peers/health.go",
		" && sent.Sent >= p.FirstSent", "").
		caughtBy(simulator+"restarts", "TestVotesFromBeforeTwoOldDisksElectNobody"),
	plant("a member stops for late heartbeats of an earlier cluster", "core/store/replica/replica.go",
		"!r.peers.Reachable(p) && (r.Outsider()", "(r.Outsider()").
		caughtBy(simulator+"restarts", "TestLateHeartbeatsOfAnEarlierClusterStopNoMember"),
	plant("a removed member stops for one process of another cluster", "core/store/replica/heartbeat.go",
		"!r.Outsider() && r.peers.MostlyForeign", "r.Outsider() || r.peers.MostlyForeign").
		caughtBy(simulator+"members", "TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses"),
}

// fencesUnregistered makes a server confirm the seals in its view before it has a lease to begin a round under. It does so
// both in its renewals and by a proposal, since the cluster's version decides which of the two counts.
func fencesUnregistered(name string) bug {
	return plant(name, "core/server/renew.go", "Stopped: s.current.stopped,", "Stopped: s.current.stopped, Fenced: s.view.Changed,").
		and("core/server/closing.go", "s.current.fenced.Revision", "s.view.Changed.Revision").
		and("core/server/closing.go", "len(report.Taken) > 0", "(len(report.Taken) > 0 || s.current.holder == nil)")
}
