package main

// The tests that catch more than one bug.
const (
	everySync       = "TestAPowerCutAtAnySyncLeavesTheLastSaveOrTheNext"
	killedMidSave   = "TestWhatOpenReturnsAfterAKillSurvivesAPowerCut"
	failedSync      = "TestAFailedSyncFailsTheSaveWhichCanBeRepeated"
	backupSyncs     = "TestAPowerCutLeavesTheOldBackupOrTheNew"
	anyInterleaving = "TestEveryGrantIsCountedInWhatTheMemberSaysOrIsNeverMade"
	lengthenedLease = "TestLeaseThatWasLengthenedInLostEntriesIsWaitedOut"
	afterRelease    = "TestNoGrantIsMadeOnceTheMemberHasReleasedItsServer"
	sleepingPrimary = "TestPrimaryThatSleptThroughItsLeaseKnowsIt"
)

const simulator = "internal/lab/sim/"

// testedBugs are those that the simulator's seeds cannot catch: most are in shells, which it replaces.
var testedBugs = []bug{
	// Disks.
	plant("no write to the log is synced", "node/disk/file.go",
		"err := durable.SyncData(f.File);", "err := error(nil);").
		caughtBy("internal/node/disk", everySync).caughtBy("test/disks", "TestWhatWasAcknowledgedSurvivesAPowerCutEverywhere"),
	plant("a new log's name is not synced", "node/disk/room.go",
		"err := durable.SyncDir(d.dir)", "var err error").caughtBy("internal/node/disk", everySync),
	plant("a new log is not synced", "node/disk/file.go", ", durable.SyncData(f.File))", ")").caughtBy("internal/node/disk", everySync),
	plant("a spare file keeps its earlier records", "node/disk/file.go",
		"f.WriteAt(piece, from)", "f.WriteAt(nil, from)").caughtBy("internal/node/disk", "TestNoRecordOfAnEarlierLogComesBack"),
	plant("a new data directory's name is not synced", "base/durable/durable.go",
		"return SyncDir(parent)", "return nil").caughtBy("internal/node/disk", everySync),
	plant("a killed member's last write is used but not synced", "node/disk/disk.go",
		"unpaced), f.File.Sync(),", "unpaced),").caughtBy("internal/node/disk", killedMidSave),
	plant("a killed member's last rename is used but not synced", "node/disk/disk.go",
		"f.File.Sync(), durable.SyncDir(d.dir))", "f.File.Sync())").caughtBy("internal/node/disk", killedMidSave),
	plant("a failed sync counts as a save", "node/disk/file.go",
		"durable.SyncData(f.File); err != nil", "durable.SyncData(f.File); err != nil && false").caughtBy("internal/node/disk", failedSync),
	plant("a backup is not synced", "base/durable/durable.go",
		"next.Sync(), ", "").caughtBy("internal/api/backup", backupSyncs),
	plant("a backup's name is not synced", "base/durable/durable.go",
		"return SyncDir(filepath.Dir(path))", "return nil").caughtBy("internal/api/backup", backupSyncs),
	plant("a member's shell reports a save before it makes it", "node/member.go",
		"\t\t}\n\t\tn.do(n.member.Saved)\n\t}\n", "\t\t}\n\t}\n").
		and("node/member.go", "\t\tfor err := d.Save(", "\t\tn.do(n.member.Saved)\n\t\tfor err := d.Save(").
		caughtBy("internal/node", "TestCoreHearsOfASaveOnlyOnceItIsInTheLog"),

	// Leases and clocks.
	plant("a restart of a bare majority takes the slower clock", "core/store/walltime/median.go",
		"return latest, most.Time().Sub(latest.Time())", "return min(least, latest), 0").
		and("core/store/walltime/median.go", "return c.middleClock(now, least, most)", "return min(least, most)").
		caughtBy(simulator+"clocks", "TestServersThatShareARevertedMembersClockSendNothingBack"),
	plant("a restore does not wait until the time is certain", "core/store/walltime/stamp.go",
		"if !command.BoundsThePast() {", "if true {").
		and("core/store/submit.go", "|| !m.clocks.InDoubt(m.now)", "|| true").caughtBy(simulator+"clocks", "TestRestoreWaitsUntilTheTimeIsCertain"),
	plant("members that have begun to form restart a cluster from one disk", "core/store/replica/lifecycle.go",
		"&& r.blank()", "&& false").caughtBy(simulator+"recovery", "TestEmptyMembersThatHaveBegunToFormDoNotRestartFromOneDisk"),
	plant("an attempt to form a cluster counts as a disk of an earlier one", "core/store/replica/restart.go",
		"r.catalog.Cluster != r.cluster && !r.precedesForming(last)", "false && !r.precedesForming(last)").caughtBy(simulator+"recovery", "TestMembersThatHaveAlmostFormedDoNotRestartFromOneDisk"),
	plant("an attempt to form a cluster counts as a disk once the cluster has restarted", "core/store/replica/restart.go",
		"r.latest.Changes == 0 && last.Before(r.latest.Since)", "last.Before(r.latest.Updated)").
		caughtBy(simulator+"recovery", "TestAttemptToFormFromBeforeTheLastRestartCountsAsAnEmptyDisk"),
	plant("a member that forms too late leaves Raft only at its next tick", "core/store/replica/settle.go",
		"&& r.formsTooLate()", "&& r.formsTooLate() && r.peers.Self.Heard == r.now").
		caughtBy(simulator+"recovery", "TestFormingMemberThatHasHeardOfAClusterCastsNoVoteBeforeItsNextTick"),
	plant("a member's shell says that it started long ago", "node/member.go",
		"store.New(config, clock.Now(), image)", "store.New(config, 1, image)").
		caughtBy("test/clocks", "TestRestartedStoreHonoursTheLeaseThatItForgot"),
	plant("a restart waits out only the lease that is configured now", "core/store/lead.go",
		"longest = max(longest, s.Lease)", "longest = max(longest, 0)").
		caughtBy("test/clocks", "TestStoreRestartedWithAShorterLeaseHonoursTheLongerOne"),
	plant("leases are timed by a clock that stops in sleep", "base/clock/now_linux.go",
		"unix.CLOCK_BOOTTIME", "unix.CLOCK_MONOTONIC").caughtBy("test/clocks", sleepingPrimary),
	plant("leases are timed by the wall clock", "base/clock/now_linux.go",
		"unix.CLOCK_BOOTTIME", "unix.CLOCK_REALTIME").caughtBy("test/clocks", "TestLeaseEndsOnTimeThoughWallClocksAreStepped"),

	// Commands, and what servers have seen of them.
	plant("a server tells a forwarder that a tenant is unknown", "core/server/ask.go",
		"\tcase g == nil:\n", "\tcase g == nil && p.fromPeer: return s.answer(p, wire.Reply{Verdict: wire.UnknownTenant})\n\tcase g == nil:\n").
		caughtBy(simulator+"commands", "TestTenantThatWasCreatedAgainIsNotCalledUnknownThroughAForwarder"),
	plant("a late change of members overtakes a command in the log", "core/store/submit.go",
		" && !m.duties.submissions.mayBeSuperseded(op)", "").caughtBy(simulator+"commands", "TestLateChangeOfMembersTakesNoStep"),
	plant("a command under a completed ID reaches code that trusts it", "core/catalog/accepted.go",
		"earlier.Digest != op.digest()", "false").
		and("core/catalog/operation.go", "outcome.Group, outcome.Repeat = c.acceptedAs(op.ID).Made, true", "if op.Kind == Split { c.splitResult(op) }").
		caughtBy("test/commands", "TestIDThatReturnsWithAnotherCommandIsRefusedAndStopsNoMember"),
	plant("the operator's client names no basis", "api/admin/client.go",
		"attempt.Id, attempt.BasedOn, attempt.Began =", "attempt.Id, _, _ =").
		caughtBy("test/commands", "TestCommandThatArrivesAfterItTimedOutUndoesNoLaterOne"),

	// Changes of the store's members. A seed rarely lines up two changes with the right cut.
	plant("a member grants a round from an earlier membership", "core/store/grant/path.go",
		" || staleMembers {", " || staleMembers && false {").
		caughtBy(simulator+"members", "TestPrimaryThatMissedTwoChangesServesNoClientThatMissedThemToo"),
	plant("a newcomer's grant counts toward a lease", "core/server/grants.go",
		"slices.Index(s.store.counted, m.address)", "slices.Index(s.store.members, m)").
		and("core/server/ask.go", " || s.current.exclusive < p.taken.round", "").
		and("core/server/members.go", "return s.store.quorum().ReachedBy(s.membersHeard())", "return s.membersHeard() >= 1").
		caughtBy(simulator+"members", "TestNewcomersGrantMakesNoLease"),
	plant("a change of members does not wait for the leases from before the last", "core/store/reconfig/reconfig.go",
		"lease.GrantLength(l.LongestLease)", "0*lease.Max").
		caughtBy(simulator+"members", "TestSecondChangeWaitsForLeasesFromBeforeTheFirst"),
	plant("a change of members waits only for a majority to save the last", "core/store/reconfig/reconfig.go",
		"case len(current.Unsaved) > 0:", "case len(current.Unsaved) > 1:").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatMissedAChangeStartNoSecondStore"),
	plant("nothing waits for a removed member to save its removal", "core/store/reconfig/reconfig.go",
		"\tif why := l.lacksMajority(next); why", "\tnext.Unsaved = next.Members\n\tif why := l.lacksMajority(next); why").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatMissedItsRemovalStartNoSecondStore"),
	plant("a restart goes by the members on the command line", "core/store/replica/membership.go",
		"if heard.Supersedes(&r.latest) {", "if heard.Supersedes(&r.latest) && (r.life.IsProven() || heard.Changes == 0 || heard.Joining == r.config.Self) {").
		and("core/store/witness/evidence.go", "return slices.CompactFunc(found,", "return slices.CompactFunc(found[:0],").
		and("core/store/replica/voters.go", "membership, state := c.Membership, new(pb.ConfState)", "membership, state := c.Membership, new(pb.ConfState); if !r.life.IsProven() && c.Boots[r.config.Self] != r.start.nonce { membership = r.latest }").
		and("core/store/replica/restart.go", "members := &r.catalog.Membership", "members := &r.latest").
		and("core/store/replica/voters.go", "return r.catalog.Membership.Members", "return r.latest.Members").
		caughtBy(simulator+"members", "TestTwoOldDisksAndAMemberThatSavedTheChangesStartNoSecondStore"),
	plant("a client never learns the new members", "core/client/locate.go",
		"useless := reply.Verdict", "useless := true || reply.Verdict").
		caughtBy(simulator+"members", "TestThoseWhoMissedEveryChangeFindTheNewMembers"),
	plant("a member calls any milestone false that it lacks", "core/store/requests.go",
		"m.catalog.MilestoneKey.Sign(milestone) != milestone", "milestone.Number() > 0").
		caughtBy(simulator+"members", "TestOneForwardedValueKeepsAClientOutOfASecondStore"),
	plant("a client returns values without keeping their milestone", "../calls.go",
		"(w.known || c.accept(w))", "true").
		caughtBy(".", "TestRequestsCarryTheMilestoneOfEarlierValuesThoughTheClientStartsOver"),

	// The lock between a member's core and its grant path.
	plant("the grant path lets go of its lock between checking and recording", "core/store/grant/path.go",
		"s, standing := h.server, &g.standing", "s, standing := new(*h.server), new(g.standing); g.lock.Unlock(); g.lock.Lock()").
		caughtBy("internal/core/store", anyInterleaving).caughtBy("internal/core/store", afterRelease),
	plant("a server is released before the grant path is stopped", "core/store/contacts.go",
		"m.Grants.Release(s)", "m.Grants.Release(&catalog.Server{State: catalog.Dismissed})").
		and("core/store/grant/core.go", "g.setServer(&changed[i])", "if changed[i].State != catalog.Dismissing { g.setServer(&changed[i]) }").
		caughtBy("internal/core/store", afterRelease),
	plant("the grant path learns of a new era only after the heartbeat", "core/store/grant/core.go",
		"\tg.standing = current\n\treturn g.grantor", "\t_ = current\n\treturn g.grantor").caughtBy("internal/core/store", anyInterleaving),
	plant("the grant path opens an era before it dismisses the old servers", "core/store/replica/grants.go",
		"r.config.Grants.UpdateServers(r.standing(), changed)", "r.updateGrantPath(); r.config.Grants.UpdateServers(r.standing(), changed)").caughtBy("internal/core/store", anyInterleaving),
	plant("the grant path keeps servers that a new catalog lacks", "core/store/grant/core.go",
		"h.server = nil", "_ = h").caughtBy("internal/core/store", "TestAServerThatANewCatalogLacksGetsNoGrant"),
	plant("the grant path waits for the core's lock", "node/leases.go",
		"\tresponse := n.member", "\tn.mu.Lock(); n.mu.Unlock()\n\tresponse := n.member").
		caughtBy("internal/node", "TestARenewalIsAnsweredWhileTheCoreIsBusy"),
	plant("a member dates its grants by its core's last tick", "node/leases.go",
		"now, batch, others := clock.Now(),", "now, batch, others := clock.Instant(n.ticked.Load()),").
		and("node/member.go", "\tmember *store.Member\n", "\tmember *store.Member\nticked atomic.Int64\n").
		and("node/member.go", "\tn.member.Tick(now,", "n.ticked.Store(int64(now)); n.member.Tick(now,").
		and("node/member.go", "import (", `import ("sync/atomic"`).
		caughtBy("internal/node", "TestGrantPathReadsTheClockWhileTheCoreIsStalled"),
	plant("the grant path dates its grants by its core's last step", "core/store/grant/path.go",
		"g.grantor.Grant(now, s,", "g.grantor.Grant(standing.At, s,").
		caughtBy("internal/core/store/grant", "TestGrantLastsFromItsRenewalThoughTheCoreIsStalled"),
	// Leases that change their length.
	plant("a short grant replaces a long lease's", "core/lease/grantor.go",
		"max(g.latest, now.Add(GrantLength(length)))", "now.Add(GrantLength(length))").
		caughtBy("internal/core/lease", "TestMemberGrantsWhatIsAskedAndKeepsTheFurthestExpiry"),
	plant("a server keeps an earlier lease that ends later", "core/lease/holder.go",
		"h.confirmed, h.sent, h.length = r, round.sent, round.length",
		"h.confirmed = r; if round.sent.Add(round.length) > h.sent.Add(h.length) { h.sent, h.length = round.sent, round.length }").
		caughtBy("internal/core/lease", "TestLeaseIsThatOfTheLatestGrantedRoundThoughAnEarlierEndsLater"),
	plant("a server takes the lease that it last asked for as granted", "core/lease/holder.go",
		"r, round.sent, round.length", "r, round.sent, h.open[len(h.open)-1].length").
		caughtBy("internal/core/lease", "TestLongerLeaseCountsOnlyOnceItIsGranted"),

	// Routes.
	plant("a client never verifies an address that only servers have named", "core/client/verify.go",
		"d.named, d.namedFor = byServers, t", "d.named = byStore").
		caughtBy("internal/core/client", "TestRoutesThatAThiefPlantedAreGoneWithinTenSeconds"),
	plant("a member contradicts a client's route without the leader", "core/store/requests.go",
		" || c.Changed.Before(request.Seen)", "").caughtBy(simulator+"routing", "TestStaleMemberGivesNoRouteToAClientThatHasSeenMore"),

	// Confirmation.
	unconfirmed("a request in direct mode is not confirmed", "p.Mode == wire.Direct").
		caughtBy(simulator+"clocks", "TestPausedHostOfAClientAndItsPrimarySendsNothingBack").
		caughtBy("test/clocks", "TestPausedHostOfAGoClientAndItsPrimarySendsNothingBack").
		caughtBy("test/agents", "TestAgentAnswersNothingWhileTheStoreIsPaused"),
	unconfirmed("a request by HTTP, unary gRPC or PD is not confirmed", "p.Mode == wire.Forward && !p.Acknowledge").
		caughtBy("test/clocks", "TestPrimaryWhoseClockFrozeAnswersNoProtocolFromItsOldWindow"),
	unconfirmed("a forwarded request is not confirmed", "p.fromPeer").
		caughtBy(simulator+"routing", "TestForwarderAndPrimaryThatFrozeTogetherAnswerNothing").
		caughtBy(simulator+"routing", "TestFrozenPrimaryFoolsNoClientThroughAForwarder").
		caughtBy(simulator+"routing", "TestStandbyThatFrozeWithItsPrimaryForwardsNothingFromIt"),
	plant("a new incarnation confirms values that the old one took", "core/server/server.go",
		"s.dropValues()", "").caughtBy("internal/core/server", "TestNewIncarnationDropsTheValuesThatTheOldOneTook"),
	plant("values that were taken by a frozen clock are not taken again", "core/server/ask.go",
		" && !s.outdated(&p.taken)", "").caughtBy("internal/core/server", "TestServerWhoseClockHasJustFrozenIssuesNoTimestampBehind"),
	plant("a waiting request keeps its group through a change of the view", "core/server/groups.go",
		"s.views++", "").caughtBy("internal/core/server", "TestWaitingRequestFollowsItsTenantToAnotherServer"),
	plant("busy servers renew as fast as the store answers", "core/server/early.go",
		"max(s.store.pacer.Due(), h.OverlapDue())", "h.OverlapDue()").caughtBy(simulator+"overload", "TestBusyFleetKeepsItsLeasesAndItsShareOfRenewals"),

	// Copies of a server's memory.
	plant("values are taken only after their round", "core/server/ask.go",
		"First: p.taken.first,", "First: func() stamp.Timestamp { v, _ := primary.Issue(s.realTime(), p.Count); return v + offset }(),").
		and("core/server/ask.go", "primary.Take(s.now, s.realTime(), p.Tenant, p.Count)", "stamp.Timestamp(1), error(nil)").
		caughtBy(simulator+"clones", "TestServerRestoredWithGrantsOnTheirWayRepeatsNothing"),
	plant("a member grants to two copies of a server", "core/store/grant/path.go",
		"case !renew.Links.Follow(h.link) ", "case false ").
		caughtBy(simulator+"clones", "TestServerRestoredAfterOneRoundRepeatsNothing").caughtBy(simulator+"clones", "TestServerWhoseOriginalStillRunsRepeatsNothing"),
	plant("a member that has restarted counts at once", "core/store/grant/path.go",
		"if !h.fromNew {", "if false {").caughtBy(simulator+"clones", "TestFleetRestoredAfterTheMembersRestartedRepeatsNothing"),
	plant("a round confirms values though it drew no link", "core/server/ask.go",
		" || s.current.exclusive < p.taken.round", "").caughtBy("internal/core/server", "TestGrantOfAnEarlierLinkConfirmsNothing"),
	plant("a seal is confirmed while another copy can issue", "core/server/renew.go",
		"renew.Fenced = s.current.fenced", "renew.Fenced = s.view.Changed").
		caughtBy("internal/core/server", "TestSealIsConfirmedOnlyOnceALaterRoundIsExclusive"),
	plant("a server leaves while another copy can issue", "core/server/server.go",
		" || s.current.exclusive < s.current.stoppedAt", "").caughtBy("internal/core/server", "TestServerStopsIssuingBeforeItSaysThatItLeaves"),
	plant("a server follows any number of changes of members unheard", "core/server/groups.go",
		"case s.outrunByMembers():", "case false:").caughtBy("internal/core/server", "TestServerThatMissedAMembershipRegistersAnew"),
	plant("a server that too few members remember waits for good", "core/server/server.go",
		"s.reincarnateIfForgotten()", "").caughtBy(simulator+"clones", "TestTenantsAreServedThoughAMemberIsLostJustAsAnotherHasJoined"),

	// Forwarding. These need the simulator's scenarios, because its seeds seldom draw the coincidence.
	spareValue("a caller that joins late gets a spare value in a forwarder", "c.config.Forwarder").
		caughtBy(simulator+"routing", "TestRequestThatReachesAForwarderLateGetsNoValueIssuedBeforeIt"),

	// Values.
	plant("a deposed leader hands out a backup", "core/store/submit.go",
		"\tm.replica.Read(reads.WholeCatalog, func(current bool) {", "\tfunc(f func(bool)) { f(true) }(func(current bool) {").
		caughtBy(simulator+"commands", "TestDeposedLeaderCannotConfirmThatItsCatalogIsCurrent"),
	plant("a range for TiKV's client crosses a millisecond", "api/pd/timestamps.go",
		"if last.Counter() >= reply.First.Counter() {", "if true {").caughtBy("internal/api/pd", "TestARangeNeverCrossesAMillisecond"),
	plant("a tenant created again starts below the watermark", "core/catalog/operation.go",
		"c.lift(g, c.pastOf(share.Tenants...))\n\t\tc.liftAbove", "c.liftAbove").caughtBy("internal/core/catalog", "TestTenantCreatedAgainContinuesAboveItsPast"),
	plant("an old fence confirms a new seal", "core/catalog/transfer.go",
		" && t.Sealed <= upTo", "").caughtBy("internal/core/catalog", "TestNothingIsCarriedUntilThePrimaryStopsOrIsDismissed"),

	// Revocation. journal/decisions/revocation.md gives the reason for each of these checks.
	plant("a revoked certificate passes the handshake", "auth/trust/credentials.go",
		"case c.Revoked.Covers(id):", "case false:").caughtBy("test/revocation", "TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart"),
	plant("a revoked certificate's connections stay open", "auth/trust/revocations.go",
		"go r.endWatches()", "").caughtBy("test/revocation", "TestRevokedClientIsRefusedByEveryProtocolAndAfterARestart"),
	plant("a cached ticket outlives its revocation", "auth/ticket/verifier.go",
		"s.version == version", "version != 0").caughtBy("internal/auth/ticket", "TestRevokingAClientEndsItsCachedTicketAndNoOther"),
	plant("a revoked peer's datagram keys stay good", "net/transport/keys.go",
		" && !ks.revoked.Covers(k.peer)", "").caughtBy("internal/net/transport", "TestARevokedPeersDatagramKeysAreUnusable"),
	plant("revoking a server retires no secret", "auth/ticket/revoked.go",
		"holder.Role.In(trust.Process | trust.Issuer)", "false").caughtBy("test/revocation", "TestRevokingAServerEndsForgedTicketsWhileHonestClientsCarryOn"),
	plant("secrets are learned from a member that missed a revocation", "auth/ticket/keyring.go",
		"k.KnewSecrets && k.Until > now.UnixMilli() &&", "false &&").caughtBy("internal/auth/ticket", "TestNoSecretThatARevokedProcessCanKnowIsUsedAgain"),
	plant("a revocation is confirmed before the disks show it committed", "api/revoke.go",
		"for range 2 {", "for range 1 {").caughtBy("test/revocation", "TestRevocationIsOnAMajorityOfDisksWhenTheCommandReturns"),
	plant("a server that missed a revocation still forwards", "core/server/forward.go",
		"if keysRevision < s.view.RevokedKeys.Revision {", "if false {").caughtBy("internal/core/server", "TestPrimaryRefusesAForwarderThatHasMissedARevocation"),
	plant("a server that missed a revocation says that it knows them all", "core/server/forward.go",
		"KeysRevision: s.view.RevokedKeys.Revision}", "KeysRevision: 1 << 62}").caughtBy("internal/core/server", "TestForwarderSaysWhichRevocationsItKnows"),
	plant("a primary that cannot get the revoked keys goes on issuing", "core/server/ask.go",
		"case s.missedRevocation(s.now):", "case false:").caughtBy("internal/core/server", "TestPrimaryThatCannotGetTheRevokedKeysStopsUntilTheyCome"),
	plant("a member ignores the revocations that are kept with its certificate", "auth/ticket/revoked.go",
		"keys = append(keys, RevocationOf(c.Identity))", "_ = c").caughtBy("test/security", "TestRevokedOperatorCannotUseTheClusterThatAwaitsARestore"),
	plant("a member takes a copied directory for the original", "node/member.go",
		"if d.IsCopy() {", "if false {").caughtBy("test/recovery", "TestOldCopiesUndoNoAdvanceThoughNoServerRemembersIt"),
	plant("a server may renew or stop another's incarnation", "core/store/grant/path.go",
		"case h == nil || h.address != from:", "case h == nil:").caughtBy("internal/core/store", "TestServerCannotRenewOrStopAnothersIncarnation"),
	plant("datagram keys outlive the revoked authority that signed the peer", "net/transport/keys.go",
		"!ks.revoked.Covers(k.peer)", "!ks.revoked.Has(k.peer.Key)").caughtBy("internal/net/transport", "TestDatagramKeysEndWithTheAuthorityThatSignedThePeer"),
	plant("a member takes the revoked keys on its own disk for the current list", "auth/ticket/keyring.go",
		"added := r.revoked.Add(now, keys)", "added := r.revoked.Add(now, keys); r.informed.Store(true)").
		caughtBy("internal/node", "TestMemberWithAnOldListOfRevokedKeysHearsNoPeer"),
	plant("a revocation ends when the certificate does", "auth/ticket/revoked.go",
		"holder.Expires.Add(MaxSecretLife)", "holder.Expires").caughtBy("internal/auth/ticket", "TestFullListKeepsAServerWhoseCertificateHasJustExpired"),

	// These were written by someone who had not seen the tests. journal/decisions/shell-bugs.md says how the tests fared.
	plant("a cancelled call leaves its wake-up to the next", "../calls.go",
		"\t\t<-w.done\n\t}\n", "\t\tselect {\ncase <-w.done:\ndefault:\n}\n\t}\n").
		caughtBy(".", "TestCallThatIsCancelledAsItFinishesTakesItsOwnWakeUp"),
	plant("a request that waits for a ticket is overwritten by a later one", "net/clientconn/conn.go",
		"slices.Clone(send.Requests)", "send.Requests").
		caughtBy("internal/net/clientconn", "TestRequestsThatWaitedForATicketAreSentAsTheyWere"),
	plant("callers share reply channels", "api/ask.go",
		"replies := make(chan wire.Reply, 1)", "replies := channels.Get().(chan wire.Reply); defer channels.Put(replies)").
		and("api/ask.go", "import (", `import ("sync"`).
		and("api/ask.go", "\nfunc askAs(", "\nvar channels = sync.Pool{New: func() any { return make(chan wire.Reply, 1) }}\nfunc askAs(").
		caughtBy("internal/api", "TestTheReplyToACallerThatGaveUpReachesNoOther"),
	plant("a server without a store says that a tenant is unknown", "api/ask.go",
		"if reply.Reason == wire.NoStore {", "if reply.Reason == wire.NoStore { return status.Error(codes.NotFound, \"\") }; if false {").
		caughtBy("internal/api", "TestARefusalIsRetryableWhateverItsReason"),
	plant("TiKV's client gets 16 bits of the counter", "api/pd/timestamps.go",
		"Logical: int64(ts.Counter())", "Logical: int64(uint16(ts))").caughtBy("internal/api/pd", "TestEveryBitOfATimestampReachesTheClient"),
	plant("a stream's reply loses its cluster", "net/convert/convert.go",
		"Cluster: ids.ClusterID(p.Cluster), Verdict: verdict,", "Verdict: verdict,").caughtBy("internal/net/convert", "TestEveryFieldSurvivesTheRoundTrip"),
	plant("a failed append moves the end of the log", "node/disk/file.go",
		"errors.Join(err, f.noteOwnChange()); err != nil {", "errors.Join(err, f.noteOwnChange()); err != nil { f.Used += f.torn").
		caughtBy("internal/node/disk", "TestASaveAfterAFullDiskLeavesNoGapInTheLog"),
	plant("the directory is synced before the rename", "node/disk/disk.go",
		"spare.fill(w, unpaced)", "errors.Join(spare.fill(w, unpaced), durable.SyncDir(d.dir))").
		and("node/disk/room.go", "err := durable.SyncDir(d.dir)", "var err error").caughtBy("internal/node/disk", everySync),
	plant("a deposed leader confirms the commands that it holds", "node/member.go",
		"n.conclude(request, submission{err: m.NotLeader()})", "n.conclude(request, submission{err: m.Err()})").
		caughtBy("test/clocks", "TestCommandThatADeposedLeaderTookIsConfirmedOnlyOnceDone"),
	plant("incarnations are drawn from the process ID", "base/entropy/entropy.go",
		"rand.New(source{})", "rand.New(rand.NewPCG(0, uint64(os.Getpid())))").and("base/entropy/entropy.go", "import (", `import ("os"`).
		caughtBy("internal/node", "TestEveryRunOfAProcessHasANewIdentity"),
	plant("a backup of an old disk is dated now", "../cmd/internal/cli/backup.go",
		"return backup.Encode(b), nil", "b.Time = stamp.At(time.Now()); return backup.Encode(b), nil").
		and("../cmd/internal/cli/backup.go", "import (", `import ("time"; "`+module+`/internal/base/stamp"`).
		caughtBy("test/recovery", "TestBackupOfAStoppedMembersDiskIsTheSameWheneverItIsTaken"),
	plant("a backup that was cut short replaces the last", "base/durable/durable.go",
		"_, err = next.Write(data)", "next.Write(data)").caughtBy("internal/api/backup", "TestAFullDiskFailsTheBackupAndLeavesTheOldOne"),
	plant("--strict does not reach the core", "../cmd/internal/cli/store.go",
		"return node.RunMember(", "config.Strict = false; return node.RunMember(").caughtBy("test/recovery", "TestStrictStoreRestartsOnlyWithEveryMember"),
	plant("a server's certificate is good at any port of its host", "auth/trust/credentials.go",
		"alias := id.Role == Store && ", "alias := id.Role.In(Process) && ").caughtBy("internal/auth/trust", "TestADialerChecksTheRoleAndTheWholeAddress"),

	// So were these, in the rules for old disks, late commands, clocks and stolen keys. journal/decisions/blind-bugs.md has the score.
	plant("a witness's position is compared by its revision alone", "core/store/witness/evidence.go",
		"if last.Before(saw.Committed) &&", "if last.Revision < saw.Committed.Revision &&").
		caughtBy(simulator+"recovery", "TestLongLogOfADeposedLeaderUndoesNothingThatServersRemember"),
	plant("a new store ignores witnesses once it has formed", "core/store/witness/testimony.go",
		"len(s.Catalog.Groups) == 0 && (s.Cluster == 0 || s.Serving)", "s.Cluster == 0").
		caughtBy(simulator+"recovery", "TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit"),
	plant("no change of members counts as settled during the next", "core/catalog/members.go",
		"case len(m.Earlier) > 0:", "case false:").
		caughtBy(simulator+"recovery", "TestSecondStoreOverwritesNoLogWhileAChangeOfMembersIsUnfinished"),
	plant("a late command may name a later one's target", "core/catalog/accepted.go",
		" || contains(op.Groups, a.Target)", "").
		caughtBy("internal/core/catalog", "TestLateCommandUndoesNoLaterOneEvenIfThatChangedNothing"),
	plant("of several forgotten commands, the oldest is noted", "core/catalog/accepted.go",
		"if c.LastDropped.Before(a.At) {", "if c.LastDropped == (ids.Position{}) {").
		caughtBy(simulator+"commands", "TestLateDeleteDoesNotUndoACreateThatTheStoreHasForgotten"),
	plant("a majority of the listed servers' clocks is enough", "core/store/walltime/servers.go",
		" + len(unlisted)", "").caughtBy(simulator+"clocks", "TestServersThatOldDisksDoNotListOutvoteThoseThatShareASlowClock"),
	plant("only the listed servers' clocks count", "core/store/walltime/servers.go",
		"if wall := c.servers[", "if listed[s.Address] == nil { continue }; if wall := c.servers[").
		caughtBy(simulator+"clocks", "TestServersThatOldDisksDoNotListOutvoteThoseThatShareAFastClock"),
	plant("a backup of a disk skips the last entries of an earlier term", "core/store/backup.go",
		"image.HardState = &pb.HardState{Commit: new(uint64(storage.LastOf(image).Revision))}",
		"if last := storage.LastOf(image); last.Term == image.HardState.GetTerm() { image.HardState = &pb.HardState{Commit: new(uint64(last.Revision))} }").
		caughtBy(simulator+"recovery", "TestBackupOfADiskHoldsAConfirmedOperationThoughAnElectionHasBegunSince"),
	plant("a backup of a disk takes its limit from entries that were never committed", "core/store/backup.go",
		"max(b.Limit, committed.Horizon.Limit+b.Time.Past(committed.Time))", "max(b.Limit, 0*committed.Time)").
		caughtBy(simulator+"recovery", "TestBackupOfADiskBoundsTheHorizonThoughAnUncommittedEntryHasAFastClock"),
	plant("a lost request is taken to stand in another server's queue", "core/client/tenant.go",
		"t.askedOf == first && ", "").caughtBy(simulator+"routing", "TestEveryCallOfATenantThatAlwaysHasSomeWaitingIsServedUnderLoss"),
	plant("a thief's routes stay with the tenants that are idle", "core/client/verify.go",
		"range c.tenants {", "range c.waiting {").
		caughtBy("internal/core/client", "TestRouteThatAThiefPlantedForAnIdleTenantIsGoneWithinTenSeconds"),
	plant("one revoked key makes every key of its name look revoked", "auth/trust/register.go",
		"return other.Key == c.Key ||", "return other.DirName() == c.DirName() ||").
		caughtBy("test/security", "TestKeyThatARenewalReplacedStaysListedAndCanBeRevoked"),
}
