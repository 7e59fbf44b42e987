package main

// The tests that catch more than one bug.
const (
	everySync       = "TestAPowerCutAtAnySyncLeavesTheLastSaveOrTheNext"
	killedMidSave   = "TestWhatOpenReturnsAfterAKillSurvivesAPowerCut"
	failedSync      = "TestAFailedSyncFailsTheSaveWhichCanBeRepeated"
	backupSyncs     = "TestAPowerCutLeavesTheOldBackupOrTheNew"
	frozenPrimary   = "TestPrimaryWhoseClockFrozeAnswersNoProtocolFromItsOldWindow"
	sleepingPrimary = "TestPrimaryThatSleptThroughItsLeaseKnowsIt"
)

// testedBugs are those that the simulator's seeds cannot catch: most are in shells, which it replaces.
var testedBugs = []bug{
	// Disks.
	plant("no write to the log is synced", "disk/disk.go",
		"\treturn file.Sync()\n", "\treturn nil\n").
		caughtBy("internal/disk", everySync).caughtBy("test", "TestWhatWasAcknowledgedSurvivesAPowerCutEverywhere"),
	plant("a new log's name is not synced", "disk/disk.go",
		"\treturn syncDir(d.dir)\n", "\treturn nil\n").caughtBy("internal/disk", everySync),
	plant("a new data directory's name is not synced", "disk/disk.go",
		"return syncDir(parent)", "return nil").caughtBy("internal/disk", everySync),
	plant("a killed member's last write is used but not synced", "disk/disk.go",
		"d.file.Truncate(d.size), d.file.Sync(),", "d.file.Truncate(d.size),").caughtBy("internal/disk", killedMidSave),
	plant("a killed member's last rename is used but not synced", "disk/disk.go",
		"d.file.Sync(), syncDir(d.dir))", "d.file.Sync())").caughtBy("internal/disk", killedMidSave),
	plant("a failed sync counts as a save", "disk/disk.go",
		"\treturn file.Sync()\n", "\tfile.Sync()\n\treturn nil\n").caughtBy("internal/disk", failedSync),
	plant("a backup is not synced", "backup/backup.go",
		"next.Sync(), ", "").caughtBy("internal/backup", backupSyncs),
	plant("a backup's name is not synced", "backup/backup.go",
		"dir.Sync(), ", "").caughtBy("internal/backup", backupSyncs),
	plant("a member's shell reports a save before it makes it", "node/member.go",
		"\t\t}\n\t\tn.do(n.member.Saved)\n\t}\n", "\t\t}\n\t}\n").
		and("node/member.go", "\t\tfor err := d.Save(", "\t\tn.do(n.member.Saved)\n\t\tfor err := d.Save(").
		caughtBy("test", "TestNothingIsAcknowledgedWhileMostDisksHang"),

	// Leases and clocks.
	plant("a member's shell says that it started long ago", "node/member.go",
		"store.New(config, clock.Now(), image)", "store.New(config, 1, image)").
		caughtBy("test", "TestRestartedStoreHonoursTheLeaseThatItForgot"),
	plant("a restart waits out only the lease that is configured now", "store/lead.go",
		"longest = max(longest, s.Lease)", "longest = max(longest, 0)").
		caughtBy("test", "TestStoreRestartedWithAShorterLeaseHonoursTheLongerOne"),
	plant("leases are timed by a clock that stops in sleep", "clock/now_linux.go",
		"unix.CLOCK_BOOTTIME", "unix.CLOCK_MONOTONIC").caughtBy("test", sleepingPrimary),
	plant("leases are timed by the wall clock", "clock/now_linux.go",
		"unix.CLOCK_BOOTTIME", "unix.CLOCK_REALTIME").caughtBy("test", "TestLeaseEndsOnTimeThoughWallClocksAreStepped"),

	// Confirmation.
	plant("datagrams are never confirmed", "node/datagrams.go",
		"r.shell.core.Ask(now,", "r.requests[i].Leased = true; r.shell.core.Ask(now,").caughtBy("test", frozenPrimary),
	plant("requests on connections are never confirmed", "node/turnstile.go",
		"s.core.Ask(now, request, reply)", "request.Leased = true; s.core.Ask(now, request, reply)").caughtBy("test", frozenPrimary),
	plant("WithConfirmedRequests is ignored", "../client.go",
		"\tc := &Client{core:", "\tchosen.core.Confirmed = false\n\tc := &Client{core:").caughtBy("test", frozenPrimary),
	plant("a relay is not confirmed", "server/server.go",
		"request.Leased, request.Quiet = false, false", "request.Quiet = false").caughtBy("test", frozenPrimary),
	plant("a request is confirmed by a round from before it arrived", "server/ask.go",
		"p.round = s.life.holder.Next()\n", "p.round = s.life.holder.Next() - 1\n").caughtBy("test", frozenPrimary),

	// Values.
	plant("a deposed leader hands out a backup", "store/submit.go",
		"\tm.read(func(current bool) {", "\tfunc(f func(bool)) { f(true) }(func(current bool) {").
		caughtBy("test", "TestBackupFromADeposedLeaderCannotLackAConfirmedAdvance"),
	plant("a range for TiKV's client crosses a millisecond", "pd/timestamps.go",
		" && last.Counter() >= reply.First.Counter():", ":").caughtBy("internal/pd", "TestARangeNeverCrossesAMillisecond"),
	plant("a tenant created again starts below the watermark", "catalog/operation.go",
		"c.lift(g, c.Watermark)\n\t\tc.liftAbove", "c.liftAbove").caughtBy("internal/catalog", "TestTenantCreatedAgainContinuesAboveItsPast"),
	plant("an old fence confirms a new seal", "catalog/transfer.go",
		" && t.Sealed <= upTo", "").caughtBy("internal/catalog", "TestNothingIsCarriedUntilThePrimaryStopsOrIsRevoked"),
}
