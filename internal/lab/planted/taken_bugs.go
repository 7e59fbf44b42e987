package main

const (
	grantPath       = "internal/core/store/grant"
	sureOfTaken     = "TestMemberSaysWhatWasTakenOnlyIfItCanBeSure"
	failoverShifts  = "TestFailoverShiftsNoTenantsTime"
	failoverCarries = "TestFailoverCarriesAllThatWasTaken"
)

// takenBugs break the rules by which a failover carries less than the running ceiling: see taken.go in package grant.
var takenBugs = []bug{
	plant("what was taken leaves out the values that wait for their round", "core/server/ask.go",
		"\ts.current.closing.taken.Note(g, primary.Last())\n", "").
		and("core/server/ask.go", "&& !s.outdated(&p.taken):\n", "&& !s.outdated(&p.taken):\ns.current.closing.taken.Note(g, p.taken.first-offset)\n").
		caughtBy(simulator+"commands", failoverCarries),
	plant("what was taken leaves out more than a closing ceiling covers", "core/catalog/taken.go",
		"last > g.Floor+floorMargin", "last > g.Floor+floorMargin+1").caughtBy("internal/core/catalog", "TestFailoverCoversTheValuesThatARenewalLeavesOut"),
	plant("what was taken in a group is dropped once another is further", "core/catalog/taken.go",
		"min(value, t.InFurthest)", "0").caughtBy("internal/core/catalog", "TestTakenCoversEveryGroupAndSharesOnlyTheSecondFurthest"),
	plant("a member says what was taken while it still grants", "core/store/grant/taken.go",
		"return stopped &&", "return (stopped || true) &&").caughtBy(grantPath, sureOfTaken),
	plant("a restarted member learns what was taken from any renewal", "core/store/grant/taken.go",
		"h.fromNew &&", "true &&").caughtBy(grantPath, sureOfTaken),
	plant("a report needs only the server's key", "core/store/proposals.go",
		"secret.Incarnation() != p.Incarnation", "false").caughtBy(simulator+"commands", "TestFalseReportSendsNoBusyGroupThatIsAheadBack"),
	plant("a restarted member never learns what was taken", "core/server/clones.go",
		"return m.history.start", "return 0").caughtBy(simulator+"commands", failoverShifts),
	plant("a restarted member is told at once that it knows what was taken", "core/server/clones.go",
		"s.current.exclusive >= m.history.countsFrom", "true").caughtBy("internal/core/server", "TestRestartedMemberIsVouchedForOnlyAfterARoundWithoutIt"),
	plant("a new member knows what was taken before it came", "core/store/grant/taken.go",
		"remembers && present", "remembers && (present || h.taken.fenced.Term != 0)").caughtBy(grantPath, sureOfTaken),
	plant("a member that has granted nothing says that nothing was taken", "core/store/grant/taken.go",
		"remembers && present", "(remembers && present || h.link == 0)").
		caughtBy(simulator+"commands", "TestMembersThatCameAfterAServersLastRenewalLowerNoCeiling"),
	plant("a renewal in the first layout says that nothing more was taken", "core/store/grant/taken.go",
		"\tt.all.Merge(renew.Taken)\n", "\tt.all.Merge(renew.Taken)\nif !renew.AsksLanes { return }\n").caughtBy(grantPath, sureOfTaken),
	plant("half of the members are enough to say what was taken", "core/store/taken.go",
		"case know >= m.peers.Majority():", "case know >= m.peers.Majority()-1:").caughtBy(simulator+"commands", "TestHalfOfTheMembersLowerNoCeiling"),
	plant("what was taken is counted under earlier members", "core/store/taken.go",
		" && p.Heartbeat.Membership.Applied == since", "").caughtBy("internal/core/store", "TestLeaderTakesTheHighestThatThePresentMembersKnowOf"),
	plant("one member's word for what was taken replaces the others'", "core/store/taken.go",
		"taken.Merge(its)", "taken = its"),
	plant("a gathered round does not say what was taken", "core/server/gather.go",
		", Taken: s.current.closing.taken", ""),
	plant("a failover waits for no member that knows what was taken", "core/store/taken.go",
		"awaits = true", "").caughtBy(simulator+"commands", failoverShifts),
	plant("a revoked key's word for what was taken still counts", "node/member.go",
		"\tn.distrustRevoked()\n", "").caughtBy("internal/node", "TestRevocationVoidsWhatRenewalsHaveSaid"),
}

// boundsBugs break the bounds of all tenants' timestamps: see bounds.go in package catalog.
var boundsBugs = []bug{
	plant("the bounds take a primary's word, though it skips nothing", "core/server/passed.go",
		"p.SkipTo(s.realTime())\n\t\tp.skipped = p.Last()", "p.skipped = s.realTime()").
		caughtBy(simulator+"commands", "TestMinimumHoldsWhenTheServersTimeGoesBack"),
	plant("the bounds hear of a skip while another clone can issue", "core/server/passed.go",
		" || c.exclusive < c.skippedBefore", "").caughtBy("internal/core/server", "TestSkipIsToldOnlyAfterAnExclusiveRound"),
	plant("the bounds count a floor of which the primary has not heard", "core/catalog/bounds.go",
		"g.Promoted == c.Applied.Revision", "true").caughtBy(simulator+"commands", "TestMinimumHoldsForAPrimaryWhoseViewIsStuck"),
	plant("a successor may start below the bounds", "core/catalog/closing.go",
		", g.Passed))", "))").caughtBy("internal/core/catalog", "TestNewIssuerStartsAboveTheMinimumThoughTheClocksWereSetBack"),
	plant("the bounds leave out offsets", "core/catalog/bounds.go",
		"max(c.LeastOffset, c.highestOffset)", "c.LeastOffset"),
	plant("the bounds leave out a tenant that was deleted ahead of the clock", "core/catalog/bounds.go",
		", c.HighestPast)", ")").caughtBy("internal/core/catalog", "TestMaximumCoversAdvancedAndDeletedTenants"),
	plant("a member gives the bounds without a read", "core/store/bounds.go",
		"m.onceCurrent(reads.Ceilings, request, asker, answer)", "_ = reads.Ceilings; answer(request, asker)").
		caughtBy(simulator+"commands", "TestStaleMemberGivesNoMaximumThatATenantHasExceeded"),
	plant("a member gives the bounds though it lacks a server's mark", "core/store/bounds.go",
		"!m.catalog.Admits(mark)", "false").caughtBy(simulator+"recovery", "TestRestoredStoreGivesNoFalseMaximum"),
	plant("a member checks the bounds by a mark from before the request", "core/store/fresh_mark.go",
		"answer.Query == m.markQuery.token", "true").caughtBy(simulator+"recovery", "TestRestoredStoreGivesNoFalseMaximum"),
	plant("a read for the bounds passes over raises", "core/store/reads/scan.go",
		" || c == Ceilings", "").caughtBy("internal/core/store/reads", "TestReadPassesOverAStuckEntryOnlyIfThatIsOfNoConcern"),
}
