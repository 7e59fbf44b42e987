package main

// bugs are those that the simulator can show. One that takes hundreds of siblings to find names a test instead.
var bugs = []bug{
	// Between floor and ceiling.
	plant("unsaved-ceiling", "a ceiling is used before it is saved"),
	plant("successor-from-floor", "a successor starts from the old floor, not the old ceiling"),
	plant("ignored-floor", "a primary ignores a floor that rises under it"),
	plant("fastest-clock", "time is taken from the fastest clock"),
	plant("restart-faster-clock", "a restart of a bare majority takes the faster clock"),
	plant("lone-clock-voter", "one server can vouch for the wrong clock that it shares with a member"),
	plant("unlimited-share", "a tenant may take any share of its group's values"),

	// Confirmed by a majority, and under the lease.
	plant("lease-from-reply", "a lease is counted from the reply").
		caughtBy("internal/core/lease", "TestStalledPrimaryWakesWithoutItsLease"),
	plant("lease-of-one", "one member's grant is a lease").
		caughtBy(simulator+"clones", "TestServerWhoseOriginalStillRunsRepeatsNothing"),
	plant("unconfirmed-all", "a request waits for no round"),
	plant("earlier-round", "a request is confirmed by a round from before it arrived").
		caughtBy("internal/core/server", "TestConfirmedRequestNeedsARoundThatBeganAfterIt").
		caughtBy(simulator+"clocks", "TestFreezeStormIssuesNothingThatTheGrantsDoNotCover"),
	plant("issues-after-stop", "a server goes on issuing after it says that it has stopped").
		caughtBy("internal/core/server", "TestServerStopsIssuingBeforeItSaysThatItLeaves"),

	// Fence, then carry.
	plant("ignored-seal", "a primary ignores the seal"),
	plant("unfenced-carry", "a carry without a fence"),
	plant("carry-drops-floor", "a carry drops the floor"),
	plant("deleted-ceiling", "a deleted tenant's ceiling is forgotten"),
	plant("overtaken-command", "a command overtakes an unfinished one on the same tenant").
		caughtBy(simulator+"commands", "TestUnfinishedDeleteUndoesNoLaterCreate"),
	plant("late-command", "a command that arrives late undoes a later one"),
	plant("reused-command-id", "any command under a completed ID is confirmed"),
	plant("stale-unknown", "a stale catalog says that a tenant is unknown"),

	// Ask after the call.
	plant("joins-in-flight", "a caller joins a request in flight"),
	plant("spare-in-client", "a caller that joins late gets a spare value in the client"),
	plant("leftover-in-client", "a client hands leftover values to a later call"),
	plant("leftover-in-forwarder", "a forwarder hands leftover values to a later request"),
	plant("shared-values", "the calls that share a forwarded request get the same values"),
	plant("reused-request-id", "a restarted client reuses request IDs").
		caughtBy(simulator+"routing", "TestRestartedClientTakesNoReplyToItsEarlierProcess"),

	// Disks.
	plant("unsynced-ack", "a member acknowledges what it has not synced"),
	plant("early-vote", "a member votes before it has caught up").
		caughtBy(simulator+"members", "TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand"),
	plant("empty-disk-counts", "an empty disk counts toward a restart").
		caughtBy(simulator+"members", "TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand"),
	plant("memory-voter-counts", "a restart counts on the disk of a member that voted from memory").
		caughtBy(simulator+"restarts", "TestOneOldDiskLosesNothingThatADisklessMemberAcknowledged"),
	plant("memory-vote-counts", "a vote from memory counts for what a saver lacks").
		caughtBy(simulator+"restarts", "TestOneOldDiskLosesNothingThoughTheSaversAreCutOffAsTheOthersReturn"),
	plant("strict-ignored", "a strict restart does not wait for every member").
		caughtBy(simulator+"restarts", "TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds"),
	plant("keeps-lost-entries", "a follower keeps committed entries that a restart has lost").
		caughtBy(simulator+"restarts", "TestRunningMemberGivesUpCommittedEntriesThatARestartHasLost"),
	plant("resumes-without-floor", "a server that resumes a group is not told its floor"),
	plant("promotes-another-standby", "a failover's delta names the wrong standby as the successor").
		caughtBy("internal/core/catalog", "TestAFailoverInALargeFleetNamesFewAddresses"),
	plant("restart-unpolled", "a restart does not wait for the servers to settle a doubt about the time").
		caughtBy(simulator+"clocks", "TestServersThatShareAFastMembersClockDragNothingAlong"),
	plant("restart-without-lift", "a restart does not make up for lost entries").
		caughtBy(simulator+"recovery", "TestTwoOldDisksAndSlowClocksSendNothingBack"),
	plant("still-horizon", "the horizon of a restored cluster stands still while the store is down").
		caughtBy(simulator+"members", "TestTwoRestartsOfARestoredClusterDoNotChooseOneFloor"),

	// Changes of the store's members; tested_bugs.go has more.
	plant("first-voters", "Raft goes on counting the members that it began with").
		caughtBy(simulator+"members", "TestNobodyNoticesTheStoreGrowShrinkAndBeReplaced"),
	plant("first-members", "a server goes on counting the members that it began with").caughtByOutage(),

	// Forming, learning of members, and restarting.
	plant("forms-despite-witness", "empty disks form a cluster though servers remember one"),
	plant("init-despite-witness", "a new cluster takes an init though servers remember another").
		caughtBy(simulator+"recovery", "TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit"),
	plant("groupless-unknown", "a store without groups calls tenants unknown").
		caughtBy(simulator+"recovery", "TestStoreThatAwaitsARestoreCallsNoTenantUnknown"),
	plant("joins-any-cluster", "an empty member believes a cluster that does not list it").
		caughtBy(simulator+"recovery", "TestEmptyMemberJoinsItsOwnClusterThoughAnotherAnswersFirst"),
	plant("unsettled-change", "a later era undoes a settled change of members").
		caughtBy(simulator+"members", "TestMemberLeavesASecondStoreThatHasYetToOpenItsEra"),
	plant("follows-second-store", "a server follows a second store").
		caughtBy(simulator+"recovery", "TestSecondStoresAnswerMakesNoServerAWitnessAgainstTheRealOne"),
	plant("servers-unasked", "a restart does not ask the servers that its disk names").
		caughtBy(simulator+"recovery", "TestAllDisksOfAnEarlierMembershipDoNotRestartBesideRunningServers"),
	plant("slow-best-log", "a restart passes over the best log if its disk is slow").
		caughtBy(simulator+"recovery", "TestRestartLosesNothingThatAReachableMemberHolds"),
	plant("replaced-voters", "a restart counts votes by members that it knows to be replaced").
		caughtBy(simulator+"recovery", "TestRestartThatARemovedMemberLeadsEnds"),

	// Offsets.
	plant("no-offset", "a primary adds no offset"),
	plant("announced-left-out", "a restart leaves an announced offset out").
		caughtBy("internal/core/catalog", "TestRestartPutsAnAnnouncedOffsetInUseAndSuspendsNobody"),
	plant("announced-cancelled", "a restart cancels an announced offset").
		caughtBy(simulator+"restarts", "TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack"),
	plant("deleted-offset", "a deleted tenant's offset is forgotten"),
	plant("advance-without-lift", "an advance lifts no floor"),

	// Service within 10 s.
	plant("idle-standby", "a standby neither forwards nor claims").caughtByOutage(),
	// Only an outage of minutes shows this one.
	plant("rarer-retries", "a client's retries grow ever rarer during an outage").
		caughtBy(simulator+"routing", "TestCallThatWaitedOutALongBlackoutIsServedInTime"),
	// This one ends when the operators do, so it shows only if calls are timed while commands and faults go on.
	plant("postponed-failover", "under a short lease, commands put off every failover").caughtByOutage(),
}
