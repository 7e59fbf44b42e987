package main

// timeBugs keep timestamps in order, but take them away from real time. See steps.go and lag.go in package sim.
var timeBugs = []bug{
	plant("a failover ignores what a majority knows was taken", "core/catalog/taken.go",
		"if !known {", "if !known || true {"),
	plant("a move ignores its primary's report", "core/catalog/closing.go",
		"c.closingCeiling(source, t.report)", "c.closingCeiling(source, nil)"),
	plant("a closing ceiling lies 60 ms ahead", "core/catalog/closing.go",
		"timeMargin = 10 *", "timeMargin = 60 *"),
	plant("a server's time is 60 ms late", "core/server/time.go",
		"return r.time + stamp.Span(now.Sub(r.at))", "return r.time + stamp.Span(now.Sub(r.at)) - 30*stamp.Millisecond"), // It applies twice.
	plant("a group follows the clock for only 3 s beyond its floor", "core/server/ask.go",
		"primary.Take(s.now, s.realTime(),", "primary.Take(s.now, min(s.realTime(), g.Floor+catalog.Lead),").
		and("core/server/passed.go", "p.SkipTo(s.realTime())", "p.SkipTo(0)"),
	plant("a failover waits only a moment for a member that knows what was taken", "core/store/taken.go",
		"2 * lease.AdaptiveCap", "lease.Min / 3").caughtBy(simulator+"commands", "TestFailoverMovesNoTimeThoughAMemberThatKnowsHasASlowDisk"),
	plant("a failover does not wait for a member whose heartbeats are moving to TCP", "core/store/taken.go",
		"m.peers.Reachable(p)", "m.peers.HeardLately(p)").
		caughtBy(simulator+"commands", "TestFailoverMovesNoTimeThoughUDPIsBlockedJustThenAtAMemberThatKnows"),
	plant("a server's clock is dated only from the question", "core/store/walltime/servers.go",
		"least: Reading{wall, now}", "least: Reading{wall, asked}").
		caughtBy(simulator+"commands", "TestHandoverMovesNoTimeThoughServersMustOutvoteAFastClock"),
}
