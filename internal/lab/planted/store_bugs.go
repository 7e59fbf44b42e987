package main

// storeBugs break the rules by which one old disk loses nothing: see package quorum.
var storeBugs = []bug{
	plant("no-vacant-seat", "an odd store has no vacant seat").
		caughtBy(simulator+"restarts", "TestReplacingAMemberOfFourSendsNoTimestampBack").
		caughtBy(simulator+"members", "TestOldDiskAndEmptyDiskSendNothingBackAfterARemoval").
		caughtBy(simulator+"clones", "TestRestoredMemberSendsNothingBack").
		caughtBy(simulator+"leaders", "TestRestoredLeaderConfirmsNoStaleKeysBehindAChangeOfMembers"),
	plant("snapshot-loses-seat", "an odd store's Raft loses the vacant seat with a snapshot").
		caughtBy(simulator+"members", "TestMemberThatCaughtUpByASnapshotCountsTheVacantSeat"),
	plant("odd-store", "an odd store forms").
		caughtBy(simulator+"members", "TestOddNumberOfMembersFormsNoStoreAndSaysWhy"),
	plant("counted-eras", "an even store counts its eras once they are ahead of the clock").
		caughtBy(simulator+"restarts", "TestTwoRestartsFromTwoOldDisksTakeDifferentErasThoughClocksWereAhead"),
	plant("stays-in-lost-era", "a server stays in a lost era").
		caughtBy(simulator+"restarts", "TestServerThatRanInALostEraServesInTheNext"),
	plant("higher-lost-era", "a store believes a lost era with a higher number").
		caughtBy(simulator+"restarts", "TestLostEraWithAHigherNumberStopsNoFailover"),
	plant("changed-lost-era", "a store believes a lost era that changed its members").
		caughtBy(simulator+"restarts", "TestRemovalInALostEraStopsNoFailover"),
	plant("kept-lost-era", "a store keeps a lost era that it heard of while it did not work").
		caughtBy(simulator+"restarts", "TestLostEraThatReturnsAtABadMomentStopsNoFailover"),
	plant("surviving-incarnation", "a store's lost entries leave an incarnation alive").
		caughtBy(simulator+"restarts", "TestServerThatStoppedBeforeARestartServesAfterIt").
		caughtBy("internal/core/server", "TestUnregisteredServerTakesANewIncarnationInEachEra"),
	plant("unregistered-fence", "a server confirms seals before it is registered").
		caughtBy("internal/core/server", "TestUnregisteredServerConfirmsNoSeal"),
	plant("unregistered-old-fence", "a store takes a fence from before its restart").
		caughtBy(simulator+"restarts", "TestFenceFromBeforeARestartConfirmsNoLaterSeal"),
	plant("strict-skips-added", "a strict store ignores the members that its log adds").
		caughtBy(simulator+"restarts", "TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds"),
	plant("strict-skips-log", "a strict store counts a member whose log it ignores").
		caughtBy(simulator+"restarts", "TestStrictRestartComparesTheLogOfAMemberThatDisagrees"),
	plant("unconfirmed-outlived", "a server answers from a lease that old disks or its own past have outlived").
		caughtBy(simulator+"restarts", "TestOldDisksWaitOutALeaseThatTheyNeverKnew").
		caughtBy(simulator+"clones", "TestServerRestoredWithinTheReplyWindowRepeatsNothing"),
	plant("confirms-when-all-saved", "an even store confirms a command only when every member has saved it").
		caughtBy(simulator+"simulator", "TestPromisesHoldUnderSeededFaults"),
	plant("savers-unnamed", "the record of a diskless member never names its savers").
		caughtBy(simulator+"simulator", "TestPromisesHoldThoughOneMemberVotesFromMemory"),
	plant("waits-for-clocks", "an even store waits for its clocks").
		caughtBy(simulator+"restarts", "TestEvenStoreRestartsUnderAnyClocks"),
	plant("far-clocks-fresh", "a restart takes far members' clocks for fresh").
		caughtBy("internal/core/store/walltime", "TestRestartAllowsForTheAgeOfFarMembersClocks"),
	plant("trusted-rate", "a restart trusts the rate of its monotonic clock").
		caughtBy("internal/core/store/walltime", "TestFastMonotonicClockCutsNoWaitShort").
		caughtBy("internal/core/store/walltime", "TestFastMonotonicClockCountsNoTimeThatHasNotPassed"),
	plant("slowest-clock", "an even store restarts by its slowest clock").
		caughtBy(simulator+"restarts", "TestTwoOldDisksAndOneSlowClockSendNoTimestampBack"),
	plant("waits-for-disks", "an even store waits for a majority of disks that are not empty").
		caughtBy(simulator+"restarts", "TestEvenStoreServesWithAMajorityOfWhichOneDiskIsEmpty").
		caughtBy(simulator+"restarts", "TestStoreOfThreeSurvivesOneEmptyDisk"),
	plant("half-of-disks", "an even store restarts from half of its disks").
		caughtBy(simulator+"members", "TestOldDiskAndTwoFormerMembersStartNoSecondStore"),
	plant("old-vote-call", "an even store's member answers a call for votes from before it started").
		caughtBy(simulator+"restarts", "TestVotesFromBeforeTwoOldDisksElectNobody"),
	plant("late-heartbeats", "a member stops for late heartbeats of an earlier cluster").
		caughtBy(simulator+"restarts", "TestLateHeartbeatsOfAnEarlierClusterStopNoMember"),
	plant("one-foreigner", "a removed member stops for one process of another cluster").
		caughtBy(simulator+"members", "TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses"),
}
