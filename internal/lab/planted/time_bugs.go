package main

// timeBugs keep timestamps in order, but take them away from real time. See steps.go and lag.go in package sim.
var timeBugs = []bug{
	plant("failover-ignores-taken", "a failover ignores what a majority knows was taken"),
	plant("ignored-report", "a move ignores its primary's report"),
	plant("closing-ahead", "a closing ceiling lies 60 ms ahead"),
	plant("late-time", "a server's time is 60 ms late"),
	plant("clock-followed-briefly", "a group follows the clock for only 3 s beyond its floor"),
	plant("brief-patience", "a failover waits only a moment for a member that knows what was taken").
		caughtBy(simulator+"commands", "TestFailoverMovesNoTimeThoughAMemberThatKnowsHasASlowDisk"),
	plant("udp-only-patience", "a failover does not wait for a member whose heartbeats are moving to TCP").
		caughtBy(simulator+"commands", "TestFailoverMovesNoTimeThoughUDPIsBlockedJustThenAtAMemberThatKnows"),
	plant("clock-dated-early", "a server's clock is dated only from the question").
		caughtBy(simulator+"commands", "TestHandoverMovesNoTimeThoughServersMustOutvoteAFastClock"),
}
