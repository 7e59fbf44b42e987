package main

// The tests that catch more than one bug.
const (
	everySync       = "TestAPowerCutAtAnySyncLeavesTheLastSaveOrTheNext"
	killedMidSave   = "TestWhatOpenReturnsAfterAKillSurvivesAPowerCut"
	failedSync      = "TestAFailedSyncFailsTheSaveWhichCanBeRepeated"
	backupSyncs     = "TestAPowerCutLeavesTheOldBackupOrTheNew"
	anyInterleaving = "TestEveryGrantIsCountedInWhatTheMemberSaysOrIsNeverMade"
	afterRelease    = "TestNoGrantIsMadeOnceTheMemberHasReleasedItsServer"
	sleepingPrimary = "TestPrimaryThatSleptThroughItsLeaseKnowsIt"
)

const simulator = "internal/lab/sim/"

// testedBugs are those that the simulator's seeds cannot catch: most are in shells, which it replaces.
var testedBugs = []bug{
	// Disks.
	plant("unsynced-write", "no write to the log is synced").
		caughtBy("internal/node/disk", everySync).
		caughtBy("test/disks", "TestWhatWasAcknowledgedSurvivesAPowerCutEverywhere"),
	plant("unsynced-log-name", "a new log's name is not synced").
		caughtBy("internal/node/disk", everySync),
	plant("unsynced-new-log", "a new log is not synced").
		caughtBy("internal/node/disk", everySync),
	plant("dirty-spare", "a spare file keeps its earlier records").
		caughtBy("internal/node/disk", "TestNoRecordOfAnEarlierLogComesBack"),
	plant("unsynced-dir-name", "a new data directory's name is not synced").
		caughtBy("internal/node/disk", everySync),
	plant("unsynced-last-write", "a killed member's last write is used but not synced").
		caughtBy("internal/node/disk", killedMidSave),
	plant("unsynced-last-rename", "a killed member's last rename is used but not synced").
		caughtBy("internal/node/disk", killedMidSave),
	plant("failed-sync-saves", "a failed sync counts as a save").
		caughtBy("internal/node/disk", failedSync),
	plant("unsynced-backup", "a backup is not synced").
		caughtBy("internal/api/backup", backupSyncs),
	plant("unsynced-backup-name", "a backup's name is not synced").
		caughtBy("internal/api/backup", backupSyncs),
	plant("early-saved", "a member's shell reports a save before it makes it").
		caughtBy("internal/node/member", "TestCoreHearsOfASaveOnlyOnceItIsInTheLog"),

	// Leases and clocks.
	plant("restart-slower-clock", "a restart of a bare majority takes the slower clock").
		caughtBy(simulator+"clocks", "TestServersThatShareARevertedMembersClockSendNothingBack"),
	plant("restore-in-doubt", "a restore does not wait until the time is certain").
		caughtBy(simulator+"clocks", "TestRestoreWaitsUntilTheTimeIsCertain"),
	plant("forming-restarts", "members that have begun to form restart a cluster from one disk").
		caughtBy(simulator+"recovery", "TestEmptyMembersThatHaveBegunToFormDoNotRestartFromOneDisk"),
	plant("attempt-is-disk", "an attempt to form a cluster counts as a disk of an earlier one").
		caughtBy(simulator+"recovery", "TestMembersThatHaveAlmostFormedDoNotRestartFromOneDisk"),
	plant("attempt-after-restart", "an attempt to form a cluster counts as a disk once the cluster has restarted").
		caughtBy(simulator+"recovery", "TestAttemptToFormFromBeforeTheLastRestartCountsAsAnEmptyDisk"),
	plant("forms-until-tick", "a member that forms too late leaves Raft only at its next tick").
		caughtBy(simulator+"recovery", "TestFormingMemberThatHasHeardOfAClusterCastsNoVoteBeforeItsNextTick"),
	plant("sleeping-clock", "leases are timed by a clock that stops in sleep").
		caughtBy("test/clocks", sleepingPrimary),
	plant("wall-clock-lease", "leases are timed by the wall clock").
		caughtBy("test/clocks", "TestLeaseEndsOnTimeThoughWallClocksAreStepped"),

	// Commands, and what servers have seen of them.
	plant("forwarder-told-unknown", "a server tells a forwarder that a tenant is unknown").
		caughtBy(simulator+"commands", "TestTenantThatWasCreatedAgainIsNotCalledUnknownThroughAForwarder"),
	plant("late-member-change", "a late change of members overtakes a command in the log").
		caughtBy(simulator+"commands", "TestLateChangeOfMembersTakesNoStep"),
	plant("trusted-command-id", "a command under a completed ID reaches code that trusts it").
		caughtBy("test/commands", "TestIDThatReturnsWithAnotherCommandIsRefusedAndStopsNoMember"),
	plant("no-basis", "the operator's client names no basis").
		caughtBy("test/commands", "TestCommandThatArrivesAfterItTimedOutUndoesNoLaterOne"),

	// Changes of the store's members. A seed rarely lines up two changes with the right cut.
	plant("stale-members-grant", "a member grants a round from an earlier membership").
		caughtBy(simulator+"members", "TestPrimaryThatMissedTwoChangesServesNoClientThatMissedThemToo"),
	plant("newcomer-grant", "a newcomer's grant counts toward a lease").
		caughtBy(simulator+"members", "TestNewcomersGrantMakesNoLease"),
	plant("change-skips-leases", "a change of members does not wait for the leases from before the last").
		caughtBy(simulator+"members", "TestSecondChangeWaitsForLeasesFromBeforeTheFirst"),
	plant("change-half-saved", "a change of members waits only for a majority to save the last").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatMissedAChangeStartNoSecondStore"),
	plant("unsaved-removal", "nothing waits for a removed member to save its removal").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatMissedItsRemovalStartNoSecondStore"),
	plant("configured-members", "a restart goes by the members on the command line").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatSavedTheChangesStartNoSecondStore"),
	plant("members-unlearned", "a client never learns the new members").
		caughtBy(simulator+"members", "TestThoseWhoMissedEveryChangeFindTheNewMembers"),
	plant("false-milestone", "a member calls any milestone false that it lacks").
		caughtBy(simulator+"members", "TestOneForwardedValueKeepsAClientOutOfASecondStore"),
	plant("milestone-not-kept", "a client returns values without keeping their milestone").
		caughtBy(".", "TestRequestsCarryTheMilestoneOfEarlierValuesThoughTheClientStartsOver"),

	// The lock between a member's core and its grant path.
	plant("grant-unlocks", "the grant path lets go of its lock between checking and recording").
		caughtBy("internal/core/store", anyInterleaving).
		caughtBy("internal/core/store", afterRelease),
	plant("early-release", "a server is released before the grant path is stopped").
		caughtBy("internal/core/store", afterRelease),
	plant("late-era", "the grant path learns of a new era only after the heartbeat").
		caughtBy("internal/core/store", anyInterleaving),
	plant("era-before-dismissal", "the grant path opens an era before it dismisses the old servers").
		caughtBy("internal/core/store", anyInterleaving),
	plant("kept-servers", "the grant path keeps servers that a new catalog lacks").
		caughtBy("internal/core/store", "TestAServerThatANewCatalogLacksGetsNoGrant"),
	plant("grant-takes-core-lock", "the grant path waits for the core's lock").
		caughtBy("internal/node/member", "TestARenewalIsAnsweredWhileTheCoreIsBusy"),
	plant("grant-dated-by-tick", "a member dates its grants by its core's last tick").
		caughtBy("internal/node/member", "TestGrantPathReadsTheClockWhileTheCoreIsStalled"),
	plant("grant-dated-by-step", "the grant path dates its grants by its core's last step").
		caughtBy("internal/core/store/grant", "TestGrantIsDatedByItsRenewalThoughTheCoreIsStalled"),
	// A process that is behind.
	plant("behind-asks-for-copies", "a process that is behind takes its own queue for blocked UDP").
		caughtBy("internal/core/fallback", "TestMemberThatHasFallenBehindDrawsNoLastingCopies"),
	plant("reply-awaits-answer", "silence after a reply counts as blocked UDP").
		caughtBy("internal/core/fallback", "TestServersThatSeldomForwardToEachOtherSendNoNotices"),
	plant("handshakes-never-yield", "clients' handshakes take the CPU of a process that is behind").
		caughtBy("internal/net/transport", "TestClientsHandshakesGetATenthOfAProcessThatIsBehindWithItsDatagrams"),
	plant("dials-never-slow", "a client keeps dialing processes that are behind").
		caughtBy("internal/net/stream", "TestOnlyAClientThatHearsDatagramsDialsProcessesThatAreBehindLessAndLess"),
	// Raises and deltas that leave groups out.
	plant("blanket-passes-new-groups", "a blanket raise says what a group has passed that its server has yet to hear of").
		caughtBy("internal/core/catalog", "TestBlanketSaysNothingOfWhatAGroupHasPassedThatItsServerHasYetToHearOf"),
	plant("blanket-covers-later-groups", "a server takes a blanket raise for the groups that it has gained since").
		caughtBy("internal/core/server", "TestBlanketThatComesLateLiftsNoGroupThatTheServerHasGainedSince"),
	plant("shared-raise-by-most", "a shared raise says of all its servers what one of them has passed").
		caughtBy("internal/core/catalog", "TestSharedRaiseCoversItsLiveServersByTheLeastThatAnyHasPassed"),
	plant("shared-raise-by-latest-view", "a shared raise says what a group has passed that its server has yet to hear of").
		caughtBy("internal/core/catalog", "TestSharedRaiseCoversItsLiveServersByTheLeastThatAnyHasPassed"),
	plant("read-skips-sharers", "a read passes over a confirmation of seals that shares a raise's entry").
		caughtBy("internal/core/store/reads", "TestReadPassesOverAStuckEntryOnlyIfThatIsOfNoConcern"),
	plant("read-skips-creation", "a tenant is called unknown past an entry that creates it").
		caughtBy("internal/core/store/reads", "TestReadOfAnAbsenceWaitsOnlyForEntriesThatMayCreateItsTenant"),
	plant("read-skips-queued-creation", "a tenant is called unknown past an entry that may end its creation").
		caughtBy("internal/core/store/reads", "TestReadOfAnAbsenceWaitsOnlyForEntriesThatMayCreateItsTenant"),
	plant("sharers-ceilings-mixed", "a server is told the ceilings of another whose entry it shared").
		caughtBy(simulator+"commands", "TestEachServerLearnsItsOwnCeilingsFromASharedEntry"),
	plant("stray-brief", "a server takes a brief delta that was made for another").
		caughtBy("internal/core/server", "TestPrimaryTakesNoBriefThatWasMadeForAnotherServer"),
	plant("inherited-seal", "a successor keeps a seal whose end it was not told").
		caughtBy("internal/core/catalog", "TestSuccessorDropsASealWhoseEndItWasNotTold"),
	// Leases that change their length.
	plant("earlier-lease-kept", "a server keeps an earlier lease that ends later").
		caughtBy("internal/core/lease", "TestLeaseIsThatOfTheLatestGrantedRoundThoughAnEarlierEndsLater"),
	plant("asked-is-granted", "a server takes the lease that it last asked for as granted").
		caughtBy("internal/core/lease", "TestLongerLeaseCountsOnlyOnceItIsGranted"),

	// Routes.
	plant("unverified-route", "a client never verifies an address that only servers have named").
		caughtBy("internal/core/client", "TestRoutesThatAThiefPlantedAreGoneWithinTenSeconds"),
	plant("route-without-leader", "a member contradicts a client's route without the leader").
		caughtBy(simulator+"routing", "TestStaleMemberGivesNoRouteToAClientThatHasSeenMore"),

	// Confirmation.
	plant("unconfirmed-direct", "a request in direct mode is not confirmed").
		caughtBy(simulator+"clocks", "TestPausedHostOfAClientAndItsPrimarySendsNothingBack").
		caughtBy("test/clocks", "TestPausedHostOfAGoClientAndItsPrimarySendsNothingBack").
		caughtBy("test/agents", "TestAgentAnswersNothingWhileTheStoreIsPaused"),
	plant("unconfirmed-http", "a request by HTTP, unary gRPC or PD is not confirmed").
		caughtBy("test/clocks", "TestPrimaryWhoseClockFrozeAnswersNoProtocolFromItsOldWindow"),
	plant("unconfirmed-forwarded", "a forwarded request is not confirmed").
		caughtBy(simulator+"routing", "TestForwarderAndPrimaryThatFrozeTogetherAnswerNothing").
		caughtBy(simulator+"routing", "TestFrozenPrimaryFoolsNoClientThroughAForwarder").
		caughtBy(simulator+"routing", "TestStandbyThatFrozeWithItsPrimaryForwardsNothingFromIt"),
	plant("old-incarnation-values", "a new incarnation confirms values that the old one took").
		caughtBy("internal/core/server", "TestNewIncarnationDropsTheValuesThatTheOldOneTook"),
	plant("outdated-values", "values that were taken by a frozen clock are not taken again").
		caughtBy("internal/core/server", "TestServerWhoseClockHasJustFrozenIssuesNoTimestampBehind"),
	plant("stale-group", "a waiting request keeps its group through a change of the view").
		caughtBy("internal/core/server", "TestWaitingRequestFollowsItsTenantToAnotherServer").
		caughtBy("internal/core/server", "TestChangeStopsABatchWhoseTenantsHaveJustBeenServed").
		caughtBy("internal/core/server", "TestNewLimitAndOffsetHoldForATenantThatHasJustBeenServed"),
	plant("standing-outlives-record", "a tenant that has just been served is not stopped by its group's seal").
		caughtBy("internal/core/server", "TestChangeStopsABatchWhoseTenantsHaveJustBeenServed"),
	plant("standing-outlives-owner", "a tenant that has just been served stays in a group that it has left").
		caughtBy("internal/core/server", "TestDeltaVoidsTheStandingsThatItChanges"),
	plant("neighbours-standing", "a tenant is served by what the server found out about another").
		caughtBy("internal/core/server", "TestTenantsThatShareASlotKeepTheirOwnGroupsAndCounts"),
	plant("standing-outlives-stop", "a server that has stopped goes on serving the tenants that it had looked up").
		caughtBy("internal/core/server", "TestChangeStopsABatchWhoseTenantsHaveJustBeenServed"),
	plant("standing-outlives-incarnation", "a new incarnation keeps the old one's allocators for the tenants that it had looked up").
		caughtBy("internal/core/server", "TestServerThatStartsAfreshLeadsNoTenantThatItHasServed"),
	plant("unpaced-renewals", "busy servers renew as fast as the store answers").
		caughtBy(simulator+"overload", "TestBusyFleetKeepsItsLeasesAndItsShareOfRenewals"),

	// Copies of a server's memory.
	plant("taken-after-round", "values are taken only after their round").
		caughtBy(simulator+"clones", "TestServerRestoredWithGrantsOnTheirWayRepeatsNothing"),
	plant("grants-to-copies", "a member grants to two copies of a server").
		caughtBy(simulator+"clones", "TestServerRestoredAfterOneRoundRepeatsNothing").
		caughtBy(simulator+"clones", "TestServerWhoseOriginalStillRunsRepeatsNothing"),
	plant("restarted-counts", "a member that has restarted counts at once").
		caughtBy(simulator+"clones", "TestFleetRestoredAfterTheMembersRestartedRepeatsNothing"),
	plant("unlinked-round", "a round confirms values though it drew no link").
		caughtBy("internal/core/server", "TestGrantOfAnEarlierLinkConfirmsNothing"),
	plant("seal-beside-copy", "a seal is confirmed while another copy can issue").
		caughtBy("internal/core/server", "TestSealIsConfirmedOnlyOnceALaterRoundIsExclusive"),
	plant("leaves-beside-copy", "a server leaves while another copy can issue").
		caughtBy("internal/core/server", "TestServerStopsIssuingBeforeItSaysThatItLeaves"),
	plant("outrun-by-members", "a server follows any number of changes of members unheard").
		caughtBy("internal/core/server", "TestServerThatMissedAMembershipRegistersAnew"),
	plant("forgotten-server", "a server that too few members remember waits for good").
		caughtBy(simulator+"clones", "TestTenantsAreServedThoughAMemberIsLostJustAsAnotherHasJoined"),

	// Forwarding. These need the simulator's scenarios, because its seeds seldom draw the coincidence.
	plant("spare-in-forwarder", "a caller that joins late gets a spare value in a forwarder").
		caughtBy(simulator+"routing", "TestRequestThatReachesAForwarderLateGetsNoValueIssuedBeforeIt"),

	// Values.
	plant("deposed-backup", "a deposed leader hands out a backup").
		caughtBy(simulator+"commands", "TestDeposedLeaderCannotConfirmThatItsCatalogIsCurrent"),
	plant("pd-range", "a range for TiKV's client crosses a millisecond").
		caughtBy("internal/api/pd", "TestARangeNeverCrossesAMillisecond"),
	plant("below-watermark", "a tenant created again starts below the watermark").
		caughtBy("internal/core/catalog", "TestTenantCreatedAgainContinuesAboveItsPast"),
	plant("old-fence", "an old fence confirms a new seal").
		caughtBy("internal/core/catalog", "TestNothingIsCarriedUntilThePrimaryStopsOrIsDismissed"),

	// Revocation. journal/decisions/revocation.md gives the reason for each of these checks.
	plant("revoked-handshake", "a revoked certificate passes the handshake").
		caughtBy("test/revocation", "TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart"),
	plant("revoked-stays-open", "a revoked certificate's connections stay open").
		caughtBy("test/revocation", "TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart"),
	plant("revoked-ticket", "a cached ticket outlives its revocation").
		caughtBy("internal/auth/ticket", "TestRevokingAClientEndsItsCachedTicketAndNoOther"),
	plant("revoked-datagram-key", "a revoked peer's datagram keys stay good").
		caughtBy("internal/net/transport", "TestARevokedPeersDatagramKeysAreUnusable"),
	plant("secret-not-retired", "revoking a server retires no secret").
		caughtBy("test/revocation", "TestRevokingAServerEndsForgedTicketsWhileHonestClientsCarryOn"),
	plant("leaked-secrets", "secrets are learned from a member that missed a revocation").
		caughtBy("internal/auth/ticket", "TestNoSecretThatARevokedProcessCanKnowIsUsedAgain"),
	plant("early-revocation", "a revocation is confirmed before the disks show it committed").
		caughtBy("test/revocation", "TestRevocationIsOnAMajorityOfDisksWhenTheCommandReturns"),
	plant("stale-forwarder", "a server that missed a revocation still forwards").
		caughtBy("internal/core/server", "TestPrimaryRefusesAForwarderThatHasMissedARevocation"),
	plant("claims-revocations", "a server that missed a revocation says that it knows them all").
		caughtBy("internal/core/server", "TestForwarderSaysWhichRevocationsItKnows"),
	plant("stale-keys-issue", "a primary that cannot get the revoked keys goes on issuing").
		caughtBy("internal/core/server", "TestPrimaryThatCannotGetTheRevokedKeysStopsUntilTheyCome"),
	plant("kept-revocations", "a member ignores the revocations that are kept with its certificate").
		caughtBy("test/security", "TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore"),
	plant("copied-directory", "a member takes a copied directory for the original").
		caughtBy("test/recovery", "TestOldCopiesUndoNoAdvanceThoughNoServerRemembersIt"),
	plant("renews-for-another", "a server may renew or stop another's incarnation").
		caughtBy("internal/core/store", "TestServerCannotRenewOrStopAnothersIncarnation"),
	plant("revoked-authority", "datagram keys outlive the revoked authority that signed the peer").
		caughtBy("internal/net/transport", "TestDatagramKeysEndWithTheAuthorityThatSignedThePeer"),
	plant("stale-key-list", "a member takes the revoked keys on its own disk for the current list").
		caughtBy("internal/node", "TestMemberWithAnOldListOfRevokedKeysHearsNoPeer"),
	plant("short-revocation", "a revocation ends when the certificate does").
		caughtBy("internal/auth/ticket", "TestFullListKeepsAServerWhoseCertificateHasJustExpired"),

	plant("above-takes-equal", "NextAbove returns the value itself").
		caughtBy(".", "TestNextAboveAsksUntilTheTenantHasPassedTheValue"),
	plant("recent-of-any-age", "Recent returns a timestamp however old it is").
		caughtBy(".", "TestRecentAsksOnlyIfItHasNothingYoungEnough"),
	plant("age-from-reply", "a timestamp's age counts from its arrival").
		caughtBy(".", "TestAgeCountsFromTheRequest"),
	plant("recent-from-thief", "Recent and Validate go by a timestamp that may be a thief's").
		caughtBy(".", "TestValueThatMayBeAThiefsIsNeitherRecentNorSafe"),
	plant("revocation-lifts-any-mark", "after any revocation, a client returns a backward timestamp").
		caughtBy(".", "TestRevocationLiftsNoMarkThatAnAdvanceOrARestoreAccountsFor"),
	plant("linked-name-accepted", "an agent answers under the ID of a linked cell that it was not given").
		caughtBy(".", "TestStoreAccountsForASilentCellsIDOnlyIfTheClientWasGivenThatCell"),
	plant("validate-with-slack", "Validate accepts a value that the tenant has nearly reached").
		caughtBy(".", "TestValidateAcceptsJustWhatTheTenantHasReached"),

	// These were written by someone who had not seen the tests. journal/decisions/shell-bugs.md says how the tests fared.
	plant("leftover-wake-up", "a cancelled call leaves its wake-up to the next").
		caughtBy(".", "TestCallThatIsCancelledAsItFinishesTakesItsOwnWakeUp"),
	plant("overwritten-request", "a request that waits for a ticket is overwritten by a later one").
		caughtBy("internal/net/clientconn", "TestRequestsThatWaitedForATicketAreSentAsTheyWere"),
	plant("shared-replies", "callers share reply channels").
		caughtBy("internal/api", "TestTheReplyToACallerThatGaveUpReachesNoOther"),
	plant("storeless-unknown", "a server without a store says that a tenant is unknown").
		caughtBy("internal/api", "TestARefusalIsRetryableWhateverItsReason"),
	plant("pd-16-bits", "TiKV's client gets 16 bits of the counter").
		caughtBy("internal/api/pd", "TestEveryBitOfATimestampReachesTheClient"),
	plant("reply-without-cluster", "a stream's reply loses its cluster").
		caughtBy("internal/net/convert", "TestEveryFieldSurvivesTheRoundTrip"),
	plant("torn-append", "a failed append moves the end of the log").
		caughtBy("internal/node/disk", "TestASaveAfterAFullDiskLeavesNoGapInTheLog"),
	plant("sync-before-rename", "the directory is synced before the rename").
		caughtBy("internal/node/disk", everySync),
	plant("deposed-confirms", "a deposed leader confirms the commands that it holds").
		caughtBy("test/clocks", "TestCommandThatADeposedLeaderTookIsConfirmedOnlyOnceDone"),
	plant("pid-incarnation", "incarnations are drawn from the process ID").
		caughtBy("internal/node/member", "TestEveryRunOfAProcessHasANewIdentity"),
	plant("backup-dated-now", "a backup of an old disk is dated now").
		caughtBy("test/recovery", "TestBackupOfAStoppedMembersDiskIsTheSameWheneverItIsTaken"),
	plant("short-backup", "a backup that was cut short replaces the last").
		caughtBy("internal/api/backup", "TestAFullDiskFailsTheBackupAndLeavesTheOldOne"),
	plant("strict-not-passed", "--strict does not reach the core").
		caughtBy("test/recovery", "TestStrictStoreRestartsOnlyWithEveryMember"),
	plant("any-port", "a server's certificate is good at any port of its host").
		caughtBy("internal/auth/trust", "TestADialerChecksTheRoleAndTheWholeAddress"),

	// So were these, in the rules for old disks, late commands, clocks and stolen keys. journal/decisions/blind-bugs.md has the score.
	plant("witness-by-revision", "a witness's position is compared by its revision alone").
		caughtBy(simulator+"recovery", "TestLongLogOfADeposedLeaderUndoesNothingThatServersRemember"),
	plant("formed-ignores-witness", "a new store ignores witnesses once it has formed").
		caughtBy(simulator+"recovery", "TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit"),
	plant("never-settled", "no change of members counts as settled during the next").
		caughtBy(simulator+"recovery", "TestSecondStoreOverwritesNoLogWhileAChangeOfMembersIsUnfinished"),
	plant("late-target", "a late command may name a later one's target").
		caughtBy("internal/core/catalog", "TestLateCommandUndoesNoLaterOneEvenIfThatChangedNothing"),
	plant("oldest-dropped", "of several forgotten commands, the oldest is noted").
		caughtBy(simulator+"commands", "TestLateDeleteDoesNotUndoACreateThatTheStoreHasForgotten"),
	plant("listed-majority", "a majority of the listed servers' clocks is enough").
		caughtBy(simulator+"clocks", "TestServersThatOldDisksDoNotListOutvoteThoseThatShareASlowClock"),
	plant("listed-clocks-only", "only the listed servers' clocks count").
		caughtBy(simulator+"clocks", "TestServersThatOldDisksDoNotListOutvoteThoseThatShareAFastClock"),
	plant("backup-skips-entries", "a backup of a disk skips the last entries of an earlier term").
		caughtBy(simulator+"recovery", "TestBackupOfADiskHoldsAConfirmedOperationThoughAnElectionHasBegunSince"),
	plant("uncommitted-limit", "a backup of a disk takes its limit from entries that were never committed").
		caughtBy(simulator+"recovery", "TestBackupOfADiskBoundsTheHorizonThoughAnUncommittedEntryHasAFastClock"),
	plant("lost-is-queued", "a lost request is taken to stand in another server's queue").
		caughtBy(simulator+"routing", "TestEveryCallOfATenantThatAlwaysHasSomeWaitingIsServedUnderLoss"),
	plant("idle-thief-routes", "a thief's routes stay with the tenants that are idle").
		caughtBy("internal/core/client", "TestRouteThatAThiefPlantedForAnIdleTenantIsGoneWithinTenSeconds"),
	plant("revoked-by-name", "one revoked key makes every key of its name look revoked").
		caughtBy("test/security", "TestKeyThatARenewalReplacedStaysListedAndCanBeRevoked"),
}
