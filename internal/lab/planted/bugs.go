package main

// bug breaks one rule of the design.
type bug struct {
	name  string
	edits []edit
	tests []test // Each must fail with the bug. If there are none, a seed of the simulator must.
}

// edit replaces text that occurs exactly once in a file, whose path is relative to internal/.
type edit struct{ file, old, new string }

func plant(name, file, old, new string) bug { return bug{name: name, edits: []edit{{file, old, new}}} }

func (b bug) and(file, old, new string) bug {
	b.edits = append(b.edits, edit{file, old, new})
	return b
}

// bugs are those that the simulator can show. One that takes hundreds of siblings to find names a test instead.
var bugs = []bug{
	// Between floor and ceiling.
	plant("a ceiling is used before it is saved", "core/server/groups.go",
		"Ceiling: p.wanted}", "Ceiling: p.wanted}; p.Lift(0, max(wanted[i].Ceiling, s.realTime()+catalog.Lead))"),
	plant("a successor starts from the old floor, not the old ceiling", "core/catalog/successors.go",
		"c.lift(g, g.Ceiling)", "c.lift(g, g.Floor)"),
	plant("a primary ignores a floor that rises under it", "core/server/groups.go",
		"p.Lift(g.Floor, g.Ceiling)", "p.Lift(0, g.Ceiling)"),
	plant("time is taken from the fastest clock", "core/store/walltime/median.go",
		"walls[len(walls)-majority], walls[majority-1]", "walls[len(walls)-1], walls[len(walls)-1]"),
	plant("a restart of a bare majority takes the faster clock", "core/store/walltime/median.go",
		"latest := min(most, least+catalog.ClockSkew)", "least, most = medianBounds(c.memberClocks(now), len(c.members)); latest := max(least, most)"),
	plant("one server can vouch for the wrong clock that it shares with a member", "core/store/walltime/servers.go",
		"max(servers, 2)", "min(servers, 1)").
		and("core/store/walltime/median.go", "return clamp(c.serverMedian.least), clamp(c.serverMedian.most)", "return clamp(c.serverMedian.least), clamp(c.serverMedian.least)"),
	plant("a tenant may take any share of its group's values", "core/allocator/share.go",
		"if (taken+count)*contended > min(share, shareOfRoom) {", "if false {"),

	// Confirmed by a majority, and under the lease.
	plant("a lease is counted from the reply", "core/lease/holder.go",
		"r, round.sent, round.length", "r, now, round.length").caughtBy("internal/core/lease", "TestStalledPrimaryWakesWithoutItsLease"),
	plant("one member's grant is a lease", "core/lease/holder.go",
		"quorum: quorum.Of(members)", "quorum: quorum.Of(1)").and("core/server/clones.go", "quorum.Highest(accepted)", "max(quorum.Highest(accepted), slices.Max(accepted))").
		caughtBy(simulator+"clones", "TestServerWhoseOriginalStillRunsRepeatsNothing"),
	plant("a member grants the shortest lease, whatever was asked", "core/lease/grantor.go",
		"now.Add(GrantLength(length))", "now.Add(GrantLength(Min))").caughtBy("internal/core/lease", "TestMemberGrantsWhatIsAskedAndKeepsTheFurthestExpiry"),
	unconfirmed("a request waits for no round", "true"),
	plant("a request is confirmed by a round from before it arrived", "core/server/ask.go",
		"round: holder.Next(),", "round: holder.Next() - 1,").
		caughtBy("internal/core/server", "TestConfirmedRequestNeedsARoundThatBeganAfterIt").
		caughtBy(simulator+"clocks", "TestFreezeStormIssuesNothingThatTheGrantsDoNotCover"),
	plant("a server goes on issuing after it says that it has stopped", "core/server/server.go",
		"clear(s.current.primaries)", "").caughtBy("internal/core/server", "TestServerStopsIssuingBeforeItSaysThatItLeaves"),

	// Fence, then carry.
	plant("a primary ignores the seal", "core/server/ask.go",
		"case g.Seal.Covers(p.Tenant):", "case false:"),
	plant("a carry without a fence", "core/catalog/transfer.go",
		"return t.confirmed ||", "return true ||"),
	plant("a carry drops the floor", "core/catalog/transfer.go",
		"c.lift(target, closing)", "c.lift(target, 0)"),
	plant("a deleted tenant's ceiling is forgotten", "core/catalog/transfer.go",
		"c.keepPast(t.Tenants, closing)", ""),
	plant("a command overtakes an unfinished one on the same tenant", "core/catalog/conflicts.go",
		"return busy(\"an earlier %s from group %d has not ended\", t.Kind, t.Source)", "if op.Kind != Create { return busy(\"\") }").
		caughtBy(simulator+"commands", "TestUnfinishedDeleteUndoesNoLaterCreate"),
	plant("a command that arrives late undoes a later one", "core/catalog/accepted.go",
		"if op.Basis == nil {", "if true {"),
	plant("any command under a completed ID is confirmed", "core/catalog/accepted.go",
		"earlier.Digest != op.digest()", "false"),
	plant("a stale catalog says that a tenant is unknown", "core/store/requests.go",
		"return c.GroupOf(request.Tenant) == nil || ", "return "),

	// Ask after the call.
	plant("a caller joins a request in flight", "core/client/datagram.go",
		"t.calls.Finish(calls, reply.First,", "t.calls.Finish(span{From: calls.From, To: t.calls.End()}, reply.First,"),
	spareValue("a caller that joins late gets a spare value in the client", "!c.config.Forwarder"),
	leftover("a client hands leftover values to a later call", "!c.config.Forwarder"),
	leftover("a forwarder hands leftover values to a later request", "c.config.Forwarder"),
	plant("the calls that share a forwarded request get the same values", "core/client/datagram.go",
		"\t\t\tcall.First, call.Err, call.Origin,", "if call.OnlyPrimary { first = reply.First }\ncall.First, call.Err, call.Origin,"),
	plant("a restarted client reuses request IDs", "core/client/datagram.go",
		"id := firstID(wire.RequestID(c.config.Rand.Uint64()))", "c.lastID += wire.MaxRequests; id := c.lastID").
		and("core/client/client.go", "type Core struct {", "type Core struct { lastID wire.RequestID").
		caughtBy(simulator+"routing", "TestRestartedClientTakesNoReplyToItsEarlierProcess"),

	// Disks.
	plant("a member acknowledges what it has not synced", "core/store/replica/log.go",
		"\tnode := r.node\n", "\tnode := r.node\nfor _, m := range request.Responses { if m.GetTo() != r.peers.Self.ID { r.deliver([]*pb.Message{m}) } }\n"),
	plant("a member votes before it has caught up", "core/store/replica/replica.go",
		"\treturn recent, nil\n", "\tif c.Cluster != 0 { r.life.Enter(); r.life.Saved(); r.life.Prove(); r.startRaft() }\n\treturn recent, nil\n").
		caughtBy(simulator+"members", "TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand"),
	plant("an empty disk counts toward a restart", "core/store/replica/restart.go",
		"!r.blank() && disks >= r.peers.Majority()", "max(disks, r.peers.Count(r.peers.Reachable)) >= r.peers.Majority()").
		and("core/store/replica/lifecycle.go", "&& r.blank()", "&& false"). // The member would leave Raft again at once.
		caughtBy(simulator+"members", "TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand"),
	plant("a restart counts on the disk of a member that voted from memory", "core/store/replica/raft.go",
		"r.writtenOffVoter() == nil && ", "").
		caughtBy(simulator+"restarts", "TestOneOldDiskLosesNothingThatADisklessMemberAcknowledged"),
	plant("a vote from memory counts for what a saver lacks", "core/store/replica/raft.go",
		"r.limitToSavers(from, message)", "").
		caughtBy(simulator+"restarts", "TestOneOldDiskLosesNothingThoughTheSaversAreCutOffAsTheOthersReturn"),
	plant("a strict restart does not wait for every member", "core/store/member.go",
		"\tm := &Member{", "\tconfig.Strict = false\n\tm := &Member{").
		caughtBy(simulator+"restarts", "TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds"),
	plant("a follower keeps committed entries that a restart has lost", "core/store/replica/raft.go",
		"(r.role.wantsLog || r.assumesCommitted(message))", "false").
		caughtBy(simulator+"restarts", "TestRunningMemberGivesUpCommittedEntriesThatARestartHasLost"),
	plant("a server that resumes a group is not told its floor", "core/catalog/successions.go",
		"g.Floor, g.Ceiling = floor, ceiling", "g.Floor, g.Ceiling = 0*floor, ceiling"),
	plant("a restart does not wait for the leases", "core/store/replica/restart.go",
		"walltime.Surely(leaseless) >= doubt", "max(leaseless, doubt) >= 0").caughtBy(simulator+"recovery", lengthenedLease),
	plant("a restart does not make up for lost entries", "core/catalog/horizon.go",
		"c.lift(g, max(g.Ceiling, floor))", "c.lift(g, g.Ceiling)").
		caughtBy(simulator+"recovery", "TestTwoOldDisksAndSlowClocksSendNothingBack"),
	plant("the horizon of a restored cluster stands still while the store is down", "core/catalog/horizon.go",
		"h.RestoredLimit+now.Past(h.RestoredAt)/2", "h.RestoredLimit").
		caughtBy(simulator+"members", "TestTwoRestartsOfARestoredClusterDoNotChooseOneFloor"),

	// Changes of the store's members; tested_bugs.go has more.
	plant("Raft goes on counting the members that it began with", "core/store/replica/voters.go",
		"if old.Members != nil {", "if false {").
		caughtBy(simulator+"members", "TestNobodyNoticesTheStoreGrowShrinkAndBeReplaced"),
	plant("a server goes on counting the members that it began with", "core/server/members.go",
		"if slices.Equal(s.store.counted, membership.Members) {", "if s.store.counted != nil { s.store.setMembers(s.store.counted);"),

	// Forming, learning of members, and restarting.
	plant("empty disks form a cluster though servers remember one", "core/store/witness/testimony.go",
		"(s.Cluster == 0 || s.Serving)", "s.Serving"),
	plant("a new cluster takes an init though servers remember another", "core/store/submit.go",
		"m.refuseIfRecollected(op)); err != nil", "m.refuseIfRecollected(op)); false").
		caughtBy(simulator+"recovery", "TestNewStoreThatHearsAWitnessOnlyAfterFormingTakesNoInit"),
	plant("a store without groups calls tenants unknown", "core/store/requests.go",
		" || len(m.catalog.Groups) == 0:", ":").
		caughtBy(simulator+"recovery", "TestStoreThatAwaitsARestoreCallsNoTenantUnknown"),
	plant("an empty member believes a cluster that does not list it", "core/store/replica/membership.go",
		"r.cluster == 0 && heard.Follows(r.peers.Self.Address) &&", "r.cluster == 0 &&").
		caughtBy(simulator+"recovery", "TestEmptyMemberJoinsItsOwnClusterThoughAnotherAnswersFirst"),
	plant("a later era undoes a settled change of members", "core/catalog/members.go",
		"change := other.Settled()", "change := ids.Position{}").
		caughtBy(simulator+"members", "TestMemberLeavesASecondStoreThatHasYetToOpenItsEra"),
	plant("a server follows a second store", "core/server/groups.go",
		"d.Whole && d.Membership != nil && !d.", "false && !d.").
		caughtBy(simulator+"recovery", "TestSecondStoresAnswerMakesNoServerAWitnessAgainstTheRealOne"),
	plant("a restart does not ask the servers that its disk names", "core/store/replica/witnesses.go",
		"r.TellSilentServers()", "").
		caughtBy(simulator+"recovery", "TestAllDisksOfAnEarlierMembershipDoNotRestartBesideRunningServers"),
	plant("a restart passes over the best log if its disk is slow", "core/store/replica/restart.go",
		"r.credible(p) && r.peers.Connected(p) &&", "r.credible(p) && r.peers.Connected(p) && p.Heartbeat.InRaft && r.peers.Healthy(p) &&").
		caughtBy(simulator+"recovery", "TestRestartLosesNothingThatAReachableMemberHolds"),
	plant("a restart waits only for the leases that its log knows of", "core/store/replica/restart.go",
		"if !r.role.sawEveryLog {", "if false {").caughtBy(simulator+"recovery", lengthenedLease),
	plant("a restart counts votes by members that it knows to be replaced", "core/store/replica/restart.go",
		"r.log.Idle() && r.log.Holds(r.latest.Since) &&", "false &&").
		caughtBy(simulator+"recovery", "TestRestartThatARemovedMemberLeadsEnds"),

	// Offsets.
	plant("a primary adds no offset", "core/server/ask.go",
		"first: first + offset,", "first: first + offset*0,"),
	plant("a restart leaves an announced offset out", "core/catalog/horizon.go",
		"c.settleAnnounced()", "").
		caughtBy("internal/core/catalog", "TestRestartPutsAnAnnouncedOffsetInUseAndSuspendsNobody"),
	plant("a restart cancels an announced offset", "core/catalog/horizon.go",
		"c.settleAnnounced()", "for tenant := range c.announced { c.setOffset(tenant, Offset{InUse: c.Offsets[tenant].InUse}) }").
		caughtBy(simulator+"restarts", "TestMemberLostBetweenAnAdvancesStepsDoesNotSendTimestampsBack"),
	plant("a deleted tenant's offset is forgotten", "core/catalog/transfer.go",
		"c.reassign(source.ID, Owned{Tenants: t.Tenants})", "c.reassign(source.ID, Owned{Tenants: t.Tenants}); c.setOffset(t.Tenants[0], Offset{})"),
	plant("an advance lifts no floor", "core/catalog/transfer.go",
		"c.liftAbove(source, t.Tenants, t.To)", ""),

	// Service within 10 s.
	plant("a standby neither forwards nor claims", "core/client/tenant.go",
		"return wire.Standby", "return wire.Direct"),
	// Only an outage of minutes shows this one.
	plant("a client's retries grow ever rarer during an outage", "core/client/destination.go",
		"\treturn c.backoff(d, d.failures)\n", "if quiet := c.streams.silent[d.address].since; quiet != 0 && c.now.Sub(quiet) > 40*time.Second { return c.now.Sub(quiet) / 2 }\nreturn c.backoff(d, d.failures)\n").
		and("core/client/search.go", "c.now.Sub(c.search.began)/spread, slowestStep)", "c.now.Sub(c.search.began)/spread, 3600e9)").
		caughtBy(simulator+"routing", "TestCallThatWaitedOutALongBlackoutIsServedInTime"),
	// This one ends when the operators do, so it shows only if calls are timed while commands and faults go on.
	plant("under a short lease, commands put off every failover", "core/store/lead.go",
		"m.dismiss()", "if m.config.Lease > time.Second || !m.duties.busy.Within(time.Second, m.now) { m.dismiss() }").
		and("core/store/lead.go", "type duties struct {", "type duties struct { busy clock.Instant").
		and("core/store/lead.go", "m.balance()", "m.balance(); if len(m.duties.submissions.proposed) > 0 { m.duties.busy = m.now }"),
}

// unconfirmed makes a primary answer the requests for which a condition holds at once, on the strength of its lease.
func unconfirmed(name, condition string) bug {
	return plant(name, "core/server/ask.go", "at: s.now}\n",
		"at: s.now}\nif "+condition+" { return s.answerWithValues(p, g, s.view.Membership.Milestone(), wire.Reply{Verdict: wire.Issued, First: p.taken.first, Forwarder: s.countRequest(p, &primary.meter)}) }\n")
}

// spareValue makes the client cores for which a condition holds ask for one value too many, and give it to a call that
// began after the request was sent. No value is used twice, so only the order of calls shows this bug.
func spareValue(name, condition string) bug {
	return plant(name, "core/client/destination.go", "Count: values,",
		"Count: min(values+map[bool]uint32{true: 1}["+condition+"], 1<<16),").
		and("core/client/datagram.go", "\tc.lastIssuer = by\n", "\tc.lastIssuer = by\n"+
			"if "+condition+" && t.calls.Wanted(span{From: calls.To, To: calls.To + 1}) == 1 && calls.To-calls.From < 1<<16 { calls.To++ }\n")
}

// leftover makes the client cores for which a condition holds keep a value that came too late for its call, for the next call.
func leftover(name, condition string) bug {
	return plant(name, "core/client/tenant.go", "type tenant struct {", "type tenant struct { leftover Call").
		and("core/client/datagram.go", "\tc.lastIssuer = by\n", "\tc.lastIssuer = by\nif "+condition+" && t.calls.Empty() { t.leftover.First = reply.First }\n").
		and("core/client/tenant.go", "\tcall.tenant = t\n",
			"if t.leftover.First != 0 && call.Count == 1 { call.First, t.leftover.First = t.leftover.First, 0; c.Done = append(c.Done, call); return }\n\tcall.tenant = t\n")
}
