package main

const (
	closingCeiling  = "TestPlannedChangeCarriesTheClosingCeiling"
	carriesTaken    = "TestPlannedChangeCarriesAllThatWasTaken"
	shiftsNoTime    = "TestPlannedChangeShiftsNoTenantsTime"
	slowConnections = "TestGroupLeavesAPrimaryWhoseConnectionsAreSlow"
	deletedAhead    = "TestTenantDeletedAheadPassesItsLeadOnlyToItself"
)

// closingBugs break the rules by which a planned change carries less than the running ceiling: see closing.go in package catalog.
var closingBugs = []bug{
	plant("parked-unreported", "a closing report leaves out the values of parked requests").
		caughtBy(simulator+"commands", "TestValuesThatWaitThroughAMoveAreNotIssuedAgain"),
	plant("closing-without-floor", "a closing ceiling leaves out the floor, under a primary named since the seal"),
	plant("report-below-floor", "a closing ceiling may be reported below the floor").
		caughtBy("internal/core/catalog", closingCeiling),
	plant("lowered-source", "a source that serves on is lowered to a closing ceiling"),
	plant("closing-ignores-taken", "a closing ceiling ignores what was taken"),
	plant("missing-report", "a missing closing report counts as an empty one").
		caughtBy("internal/core/catalog", closingCeiling),
	plant("report-after-drop", "a closing report is made after the allocators are dropped").
		caughtBy(simulator+"commands", carriesTaken),
	plant("stops-twice", "a server that stops twice empties its closing report").
		caughtBy("internal/core/server", "TestServerThatStopsTwiceStillReportsWhatItTook"),
	plant("report-beside-copy", "a closing report is sent while another copy can issue").
		caughtBy("internal/core/server", "TestReportWaitsForAnExclusiveRoundAndCoversParkedValues"),
	plant("report-sent-once", "a closing report is not repeated").
		caughtBy(simulator+"commands", shiftsNoTime),
	plant("seal-confirmed-upstream", "a seal is confirmed through one member").
		caughtBy(simulator+"commands", "TestChangeWaitsForNoSingleSlowMember"),
	plant("seal-by-upstream", "a seal reaches its primary by one connection").
		caughtBy(simulator+"commands", slowConnections),
	plant("carry-by-upstream", "the end of a seal reaches its primaries through one member").
		caughtBy(simulator+"commands", slowConnections),
	plant("carry-copied-once", "the leader's copy of a seal's end is not repeated").
		caughtBy(simulator+"commands", "TestLostCopyOfASealsEndIsRepeated"),
	plant("every-confirmation-logged", "each member's copy of a confirmation enters the log").
		caughtBy(simulator+"commands", "TestConfirmationEntersTheLogOnce"),
	plant("no-deadline-for-a-carry", "a primary that never hears of a seal's end keeps its tenants waiting").
		caughtBy(simulator+"commands", "TestChangeWaitsNoLongerThanASlowPrimarysLease"),
	plant("deadline-from-before-a-carry", "a primary's deadline for a seal's end runs from before that entry").
		caughtBy(simulator+"commands", "TestMoveDismissesNoServerForItsSlowUpstream"),
	plant("old-primary-not-awaited", "nobody sees to it that a seal's end reaches the old primary").
		caughtBy(simulator+"commands", "TestUndoneSealWaitsNoLongerThanAFailover"),
	plant("new-primary-not-awaited", "nobody sees to it that a seal's end reaches the new primary").
		caughtBy(simulator+"commands", "TestMoveToAServerThatGetsNoDeltasCostsAFailover"),
	plant("deletion-bound", "the bound of a deletion leaves out a closing ceiling that is ahead").
		caughtBy("internal/core/catalog", deletedAhead),
	plant("dropped-past", "a deleted tenant's closing ceiling is dropped without lifting the watermark").
		caughtBy("internal/core/catalog", "TestWatermarkTakesOverARecordThatIsDropped"),
}
