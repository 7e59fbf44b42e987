package main

const (
	grantPath       = "internal/core/store/grant"
	sureOfTaken     = "TestMemberSaysWhatWasTakenOnlyIfItCanBeSure"
	failoverShifts  = "TestFailoverShiftsNoTenantsTime"
	failoverCarries = "TestFailoverCarriesAllThatWasTaken"
)

// takenBugs break the rules by which a failover carries less than the running ceiling: see taken.go in package grant.
var takenBugs = []bug{
	plant("waiting-not-taken", "what was taken leaves out the values that wait for their round").
		caughtBy(simulator+"commands", failoverCarries),
	plant("taken-margin", "what was taken leaves out more than a closing ceiling covers").
		caughtBy("internal/core/catalog", "TestFailoverCoversTheValuesThatARenewalLeavesOut"),
	plant("second-furthest", "what was taken in a group is dropped once another is further").
		caughtBy("internal/core/catalog", "TestTakenCoversEveryGroupAndSharesOnlyTheSecondFurthest"),
	plant("taken-while-granting", "a member says what was taken while it still grants").
		caughtBy(grantPath, sureOfTaken),
	plant("taken-from-any", "a restarted member learns what was taken from any renewal").
		caughtBy(grantPath, sureOfTaken),
	plant("false-report", "a report needs only the server's key").
		caughtBy(simulator+"commands", "TestFalseReportSendsNoBusyGroupThatIsAheadBack"),
	plant("taken-never-learned", "a restarted member never learns what was taken").
		caughtBy(simulator+"commands", failoverShifts),
	plant("taken-known-at-once", "a restarted member is told at once that it knows what was taken").
		caughtBy("internal/core/server", "TestRestartedMemberIsVouchedForOnlyAfterARoundWithoutIt"),
	plant("taken-before-joining", "a new member knows what was taken before it came").
		caughtBy(grantPath, sureOfTaken),
	plant("ungranted-took-nothing", "a member that has granted nothing says that nothing was taken").
		caughtBy(simulator+"commands", "TestMembersThatCameAfterAServersLastRenewalLowerNoCeiling"),
	plant("first-layout-taken", "a renewal in the first layout says that nothing more was taken").
		caughtBy(grantPath, sureOfTaken),
	plant("taken-by-half", "half of the members are enough to say what was taken").
		caughtBy(simulator+"commands", "TestHalfOfTheMembersLowerNoCeiling"),
	plant("taken-earlier-members", "what was taken is counted under earlier members").
		caughtBy("internal/core/store", "TestLeaderTakesTheHighestThatThePresentMembersKnowOf"),
	plant("taken-replaced", "one member's word for what was taken replaces the others'"),
	plant("gathered-untold", "a gathered round does not say what was taken"),
	plant("taken-not-awaited", "a failover waits for no member that knows what was taken").
		caughtBy(simulator+"commands", failoverShifts),
	plant("revoked-taken", "a revoked key's word for what was taken still counts").
		caughtBy("internal/node/member", "TestRevocationVoidsWhatRenewalsHaveSaid"),
}

// boundsBugs break the bounds of all tenants' timestamps: see bounds.go in package catalog.
var boundsBugs = []bug{
	plant("bounds-without-skip", "the bounds take a primary's word, though it skips nothing").
		caughtBy(simulator+"commands", "TestMinimumHoldsWhenTheServersTimeGoesBack"),
	plant("skip-beside-copy", "the bounds hear of a skip while another clone can issue").
		caughtBy("internal/core/server", "TestSkipIsToldOnlyAfterAnExclusiveRound"),
	plant("unheard-floor", "the bounds count a floor of which the primary has not heard").
		caughtBy(simulator+"commands", "TestMinimumHoldsForAPrimaryWhoseViewIsStuck"),
	plant("below-bounds", "a successor may start below the bounds").
		caughtBy("internal/core/catalog", "TestNewIssuerStartsAboveTheMinimumThoughTheClocksWereSetBack"),
	plant("bounds-without-offsets", "the bounds leave out offsets"),
	plant("bounds-without-past", "the bounds leave out a tenant that was deleted ahead of the clock").
		caughtBy("internal/core/catalog", "TestMaximumCoversAdvancedAndDeletedTenants"),
	plant("bounds-without-read", "a member gives the bounds without a read").
		caughtBy(simulator+"commands", "TestStaleMemberGivesNoMaximumThatATenantHasExceeded"),
	plant("bounds-without-mark", "a member gives the bounds though it lacks a server's mark").
		caughtBy(simulator+"recovery", "TestRestoredStoreGivesNoFalseMaximum"),
	plant("bounds-by-old-mark", "a member checks the bounds by a mark from before the request").
		caughtBy(simulator+"recovery", "TestRestoredStoreGivesNoFalseMaximum"),
	plant("read-skips-raises", "a read for the bounds passes over raises").
		caughtBy("internal/core/store/reads", "TestReadPassesOverAStuckEntryOnlyIfThatIsOfNoConcern"),
}
