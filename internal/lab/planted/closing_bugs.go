package main

const (
	closingCeiling = "TestPlannedChangeCarriesTheClosingCeiling"
	carriesTaken   = "TestPlannedChangeCarriesAllThatWasTaken"
	shiftsNoTime   = "TestPlannedChangeShiftsNoTenantsTime"
	deletedAhead   = "TestTenantDeletedAheadPassesItsLeadOnlyToItself"
)

// closingBugs break the rules by which a planned change carries less than the running ceiling: see closing.go in package catalog.
var closingBugs = []bug{
	plant("a closing report leaves out the values of parked requests", "core/server/closing.go",
		"= p.Last()", "= p.sent").
		and("core/server/groups.go", "type primary struct {", "type primary struct { sent stamp.Timestamp").
		and("core/server/ask.go", "!s.outdated(&p.taken):", "!s.outdated(&p.taken): primary.sent = max(primary.sent, p.taken.first.Past(offset)+stamp.Timestamp(p.Count))").
		caughtBy(simulator+"commands", "TestValuesThatWaitThroughAMoveAreNotIssuedAgain"),
	plant("a closing ceiling leaves out the floor, under a primary named since the seal", "core/catalog/closing.go",
		"return source.Floor + 1 ", "return 1 "),
	plant("a closing ceiling may be reported below the floor", "core/catalog/closing.go",
		" g.Floor+floorMargin,", "").caughtBy("internal/core/catalog", closingCeiling),
	plant("a source that serves on is lowered to a closing ceiling", "core/catalog/transfer.go",
		"\tc.lift(target, closing)\n", "\tc.lift(target, closing)\nsource.Ceiling = closing\n"),
	plant("a closing ceiling ignores what was taken", "core/catalog/closing.go",
		"report.Taken[g.ID], ", ""),
	plant("a missing closing report counts as an empty one", "core/catalog/closing.go",
		"if report == nil || c.", "if report == nil { report = new(Closing) }\nif c.").caughtBy("internal/core/catalog", closingCeiling),
	plant("a closing report is made after the allocators are dropped", "core/server/server.go",
		"\ts.keepFinalReport()\n", "\tdefer func() { s.current.stopped = false; s.keepFinalReport(); s.current.stopped = true }()\n").
		caughtBy(simulator+"commands", carriesTaken),
	plant("a server that stops twice empties its closing report", "core/server/closing.go",
		"if !s.current.stopped {", "if true {").caughtBy("internal/core/server", "TestServerThatStopsTwiceStillReportsWhatItTook"),
	plant("a closing report is sent while another copy can issue", "core/server/closing.go",
		"s.current.fenced.Revision", "s.view.Changed.Revision").caughtBy("internal/core/server", "TestReportWaitsForAnExclusiveRoundAndCoversParkedValues"),
	plant("a closing report is not repeated", "core/server/server.go",
		"\ts.confirmSealsAgain()\n", "").caughtBy(simulator+"commands", shiftsNoTime),
	plant("a renewal confirms a seal ahead of the closing report", "core/store/contacts.go",
		" || m.catalog.Version >= version.ClosingCeilings", " || false && m.catalog.Version >= version.ClosingCeilings").caughtBy(simulator+"commands", shiftsNoTime),
	plant("the bound of a deletion leaves out a closing ceiling that is ahead", "core/catalog/offsets.go",
		"c.pastOf(tenant)", "c.Watermark").caughtBy("internal/core/catalog", deletedAhead),
	plant("a deleted tenant's closing ceiling is dropped without lifting the watermark", "core/catalog/watermark.go",
		"c.Watermark = max(c.Watermark, dropped.Past)", "_ = dropped").caughtBy("internal/core/catalog", "TestWatermarkTakesOverARecordThatIsDropped"),
}
