package main

import (
	"slices"
	"time"
)

// An episode is what happens to a fresh cluster under load. When its script returns, every fault is ended.
type episode struct {
	name, about string
	script      func(*cluster)
	shows       string // A promise that holds only if all others do in this episode.

	routine    bool // It runs in two of the four shipped shapes; the seed says which.
	vacantSeat bool // It also runs with three members, and with five.
	needsTLS   bool
	needsOlder bool // It begins with the build that -older names.
	careful    bool // Its HTTP and gRPC callers name their cluster, and ask silent members last.
	onlyUDP    bool // It has only the callers that can use UDP: Go clients by default, and agents.
	dialled    bool // It disturbs clocks or syncs.
	noOperator bool // It gives commands of its own, and no others.
	short      bool // It ends within half a minute.
	extraSlots int  // It needs the CPU of further clusters.

	servers, groups, spares, goClients, agents int // Zero for the usual. The last two are for each client machine.
	storeFlags                                 []string
	memberCores                                int // Zero for two, with which a member gathers no rounds.
	extra                                      extra
}

func episodeNamed(name string) episode {
	return those(episodes(), func(e episode) bool { return e.name == name })[0]
}

func episodes() []episode {
	strict := []string{"--strict"}
	steady := []string{"--lease", "1s"} // So that no group fails over unless the episode makes it.
	return slices.Concat([]episode{
		{name: "calm", about: "no fault", script: func(*cluster) { sleep(18) }, routine: true},

		{name: "brief-120", about: "of 2,000 groups and 40,000 tenants, a server with 125 primaries dies", script: serverDies, shows: manyPrimaries, groups: 2000, servers: 16, extraSlots: 1},
		{name: "brief-stall", about: "a primary stalls for 4 s, and wakes to clients that know no other", script: primaryStalls, shows: stalledPrimary},
		{name: "brief-merge", about: "groups are merged into one whose primary is failing over", script: mergeInFailover, shows: mergeFailover, vacantSeat: true},

		{name: "freeze-primary", about: "a primary is frozen with its clock, and wakes to clients that know no other", script: freezePrimary, dialled: true},
		{name: "freeze-both", about: "a client machine and a primary are frozen together with their clocks", script: freezeBoth, dialled: true},
		{name: "freeze-members", about: "the store's leader is frozen with its clock, and then the whole store", script: freezeMembers, dialled: true, routine: true},
		{name: "slow-primary", about: "a primary's clock runs at a tenth of the speed while it is cut from the store", script: slowClocks(false), dialled: true, routine: true},
		{name: "slow-both", about: "likewise, and so does the clock of a client machine beside it", script: slowClocks(true), dialled: true, routine: true},

		{name: "old-majority", about: "commands without a minority; a blackout; that minority and an old disk start", script: oldMajority{}.run, noOperator: true, vacantSeat: true},
		{name: "old-majority-control", about: "the same, with the present disk for the old one", script: oldMajority{present: true}.run, noOperator: true, routine: true},
		{name: "old-majority-witnessed", about: "the same as old-majority, but the servers stay up", script: oldMajority{serversStay: true}.run, noOperator: true, routine: true},
		{name: "old-majority-empty", about: "the same, with an empty disk for the old one", script: oldMajority{empty: true}.run, noOperator: true, routine: true},
		{name: "old-majority-forced", about: "the same, and one of the commands is a forced advance", script: oldMajority{forced: true}.run, noOperator: true, routine: true, vacantSeat: true},
		{name: "old-majority-clocks", about: "no commands, but the machines start with their clocks a minute behind", script: oldMajority{clocksBack: true}.run, noOperator: true, dialled: true, routine: true, vacantSeat: true},
		{name: "old-majority-revoked", about: "the only command revokes a client's key", script: oldMajority{revoke: true}.run, noOperator: true, needsTLS: true},
		{name: "old-membership", about: "disks from before a change of members start, cut off with a server and clients", script: oldMembership, spares: 3, noOperator: true, routine: true},
		{name: "advance-interrupted", about: "a member dies during an advance, and another restarts", script: advanceInterrupted, noOperator: true, dialled: true, routine: true, vacantSeat: true},

		{name: "clock-one-wrong", about: "one member's wall clock is an hour ahead, then behind, through a failover and a blackout", script: oneClockWrong, shows: oneWrongClock, dialled: true},
		{name: "clock-stale", about: "all clocks jump while a member is cut off; it restarts the store", script: staleClocks, noOperator: true, dialled: true, vacantSeat: true},
		{name: "clock-wrong-source", about: "most wall clocks, and then all, jump ahead and are put right", script: wrongTimeSource, noOperator: true, dialled: true},
		{name: "clock-stale-frozen", about: "likewise: a member is frozen while the store goes on, and wakes into a restart", script: frozenReadings, noOperator: true, dialled: true, vacantSeat: true},
		{name: "clock-all-back", about: "every machine loses power, and starts an hour behind", script: allClocksBack, dialled: true, routine: true},
		{name: "clock-doubt", about: "after a blackout a bare majority starts, one clock a minute wrong, with one server", script: clockDoubt, noOperator: true, dialled: true, routine: true, vacantSeat: true},

		{name: "hidden-zone", about: "the clients cannot reach one zone; then another", script: hiddenZones},
		{name: "hidden-most", about: "the clients reach only a bare majority, and one server of the busy group", script: hiddenMost},
		{name: "clients-cut", about: "the clients are cut from everything for 15 s", script: func(c *cluster) { c.cut(c.clients, c.nodes()); sleep(15) }, extraSlots: 1},
		{name: "client-stranded", about: "a client machine and a primary are cut from the cluster for 17 s", script: func(c *cluster) { c.strand(c.primary(), c.clients[0]); sleep(17) }},
		{name: "long-partition", about: "every member and server is cut from every other for 28 s", script: func(c *cluster) { c.cut(c.nodes(), c.nodes()); sleep(28) }, routine: true, extraSlots: 1},
		{name: "silent-members", about: "a minority of the store is switched off, and a primary with it", script: silentMembers},
		{name: "mixture", about: "random faults, which spare one majority and one zone's servers", script: mixture(true, nil)},
		{name: "mixture-wild", about: "random faults anywhere", script: mixture(false, nil), dialled: true, vacantSeat: true},
		{name: "mixture-machines", about: "the same, with frozen clocks, slow disks, and one member's wrong clock and replaced disk", script: mixture(false, machineFaults), dialled: true},
		{name: "successors", about: "each new primary of a group fails before it can serve", script: successorsFail, servers: 9},
		{name: "successors-staggered", about: "all servers but one stall again and again, one after another", script: staggeredStalls, servers: 9},

		{name: "crowd-restart", about: "with 900 Go clients and 30 agents, the store restarts; then everything", script: crowdRestarts, needsTLS: true, goClients: 300, agents: 10, extraSlots: 2},
		{name: "crowd-no-udp", about: "that crowd's UDP is blocked, and a primary dies", script: noUDP(true), shows: withoutUDP, needsTLS: true, goClients: 300, agents: 10, extraSlots: 2},
		{name: "no-udp", about: "UDP is blocked everywhere, and a primary dies", script: noUDP(false), shows: withoutUDP, extraSlots: 1},
		{name: "loss", about: "a tenth of all packets is lost, and a primary dies", script: func(c *cluster) { c.lose(10); sleep(3); serverDies(c) }},
		{name: "late-udp", about: "UDP between members and servers takes 1.5 s, while TCP is prompt; a primary dies", script: lateUDP, shows: withoutUDP, extraSlots: 1, routine: true},
		{name: "jitter", about: "packets are delayed, repeated and lost; a primary dies with the store's leader", script: jitteryFailover, extraSlots: 1, routine: true},

		{name: "revoke", about: "a client's key and a primary's are revoked; then a blackout", script: revokeKeys, needsTLS: true},
		{name: "revoke-member", about: "the key of the store's leader is revoked, and a primary dies", script: revokeMember, needsTLS: true},

		{name: "strict-old-majority", about: "--strict: old-majority with a forced advance and clocks set back", script: oldMajority{forced: true, clocksBack: true}.run, shows: strictIsSafe, storeFlags: strict, noOperator: true, dialled: true, routine: true},
		{name: "strict-restart", about: "--strict: a minority is dead, and another member restarts", script: bareRestart, storeFlags: strict, routine: true},
		{name: "bare-restart", about: "the same, without --strict", script: bareRestart, vacantSeat: true},

		{name: "disk-replaced", about: "members return in turn with an empty, an old and a damaged disk", script: disksReplaced},
		{name: "disk-slow", about: "every sync takes 400 ms; a primary dies with the store's leader; then a blackout", script: disksSlow, dialled: true},
		{name: "disk-hung", about: "the syncs of a minority hang, the leader's too, and a primary dies; then all do, and power fails", script: disksHang, dialled: true, routine: true},
		{name: "disk-full", about: "the disks of a minority fill, the leader's too, and a primary dies; then all do", script: disksFill, routine: true},
		{name: "power-cuts", about: "all machines lose power and their unsynced writes, four times", script: powerCuts, dialled: true, routine: true, vacantSeat: true},

		{name: "members-replaced", about: "three members (of six, four) are replaced, while servers and members restart", script: membersReplaced, shows: membersChange, spares: 3, routine: true},
		{name: "replaced-then-lost", about: "most members are replaced, and as many of the new ones as the store can spare lose power", script: replacedMembersAreLost, shows: membersChange, spares: 4, needsTLS: true, onlyUDP: true, goClients: 12},
		{name: "member-dead-replaced", about: "a dead member is removed, and another added", script: deadMemberReplaced, shows: membersChange, spares: 1, routine: true},
		{name: "rolling-restart", about: "every member and server is stopped with SIGTERM, and started", script: rollingRestarts, shows: rollingRestart, routine: true},
		{name: "restore", about: "the cluster serves on after a backup, is lost, and is restored", script: restore(false), shows: restores, routine: true},
		{name: "restore-from-disk", about: "most disks are lost, and the cluster is restored from one that is left", script: restore(true), shows: restores, routine: true},
	}, plainEpisodes(), routinely([]episode{
		{name: "memory-store", about: "every member resumes from a snapshot of its memory, which lacks commands", script: storeResumes, shows: haltsGoneBack, noOperator: true, dialled: true},
		{name: "memory-store-behind", about: "the same with no command lost, but the clocks go back too", script: storeResumesBehind, shows: haltsGoneBack, noOperator: true, dialled: true},
		{name: "memory-store-overruled", about: "a command is lost and the clocks go back; the operator overrules the servers", script: storeResumesAndIsOverruled, shows: haltsGoneBack, noOperator: true, dialled: true},
		{name: "memory-leader", about: "the leader resumes from a snapshot, beside a minority and a primary that slept", script: leaderResumes, shows: oneCopiedMember, dialled: true},
		{name: "memory-doubled", about: "two processes run at the leader's address, which goes to each in turn", script: leaderIsDoubled, shows: oneCopiedMember, dialled: true},
		{name: "old-store", about: "every machine loses power, and every member starts from an old disk", script: allDisksOld(false), shows: serverRemembers, noOperator: true, dialled: true},
		{name: "old-store-one-witness", about: "the same, and only one server still has its file", script: allDisksOld(true), shows: serverRemembers, noOperator: true, dialled: true},
		{name: "old-store-stale-server", about: "the same, and that server has been down since the copies were made", script: staleServerVouches, shows: serverRemembers, noOperator: true, dialled: true},
		{name: "old-store-later-marks", about: "the same, but most servers outlive the copies and die before the commands; they start first", script: laterMarksVouch, shows: serverRemembers, noOperator: true, dialled: true},
		{name: "old-store-at-once", about: "power fails just as an advance is confirmed, and every member starts from a snapshot", script: powerFailsAtAnAdvance, shows: serverRemembers, noOperator: true, dialled: true},
		{name: "old-store-one-disk", about: "all but one member restart from old disks; that one starts later, and no server runs", script: oneDiskIsNotOld, shows: haltsGoneBack, noOperator: true, dialled: true},
		{name: "server-files", about: "servers start with missing, damaged and old files, and on full and hung disks", script: serverFilesFail, shows: fileIsOptional, dialled: true},

		{name: "old-majority-remembered", about: "old-majority, but the servers keep their files", script: oldMajority{serversRemember: true}.run, noOperator: true},
		{name: "old-majority-damaged", about: "old-majority with a damaged disk, a forced advance and clocks set back", script: oldMajority{damaged: true, forced: true, clocksBack: true}.run, shows: oneBadDisk, noOperator: true, dialled: true},
		{name: "old-majority-lied", about: "the same, with a disk that has lost writes which it had synced", script: oldMajority{lied: true, forced: true, clocksBack: true}.run, shows: oneBadDisk, noOperator: true, dialled: true},
		{name: "half-disks", about: "a blackout destroys half of the disks, and the operator vouches for the rest", script: halfOfTheDisksLost, shows: waitsEnd},

		{name: "vacant-seat", about: "a lone removal; then a blackout, an old disk, an empty one and clocks set back", script: seatIsVacated, shows: vacantSeat, noOperator: true, dialled: true},
		{name: "replace-dead", about: "`member replace` of a dead member; the newcomer dies meanwhile, and the dead one returns", script: replaceDeadMember, shows: replaces, spares: 1, dialled: true},
		{name: "replace-returns", about: "dead members are replaced, and return with one old disk, cut off with a server and clients", script: replacedMembersReturn, shows: replaces, spares: 2, noOperator: true},
		{name: "replace-blackouts", about: "`member replace` of a majority, each cut short by a blackout with an old disk", script: replaceInBlackouts, shows: replaces, spares: 3, dialled: true},
		{name: "resize-blackouts", about: "two members are added and two removed, likewise", script: resizeInBlackouts, shows: replaces, spares: 2, dialled: true},

		{name: "planned-changes", about: "moves, splits, merges, handovers, creations, a drain and SIGTERM, in real time", script: plannedChanges, storeFlags: steady, noOperator: true},
		{name: "leads", about: "greedy tenants, an advance, a failover, and several, each in real time", script: leads, storeFlags: steady, noOperator: true},
		{name: "fast-one", about: "the clocks of the leader and a primary jump, and then race", script: fastClocksOfOne, shows: fastClocks, dialled: true},
		{name: "fast-store", about: "every member's clock jumps, and then races, while a primary is cut from the store", script: fastClocksOfTheStore, shows: fastClocks, dialled: true},
		{name: "clock-needed", about: "a minority is dead, and another member's clock crawls, and then races", script: neededClockDrifts, dialled: true},
		{name: "clock-one-wrong-careful", about: "clock-one-wrong, with callers that ask silent members last", script: oneClockWrong, shows: carefulCallers, careful: true, dialled: true},

		{name: "commands", about: "creates and deletes race one another, while the store's leader dies", script: commandsRace},
		{name: "commands-interrupted", about: "deletes meet imports; then blackouts interrupt drains and imports", script: commandsInterrupted, noOperator: true},
		{name: "calm-requests", about: "every process is asked for many tenants, and agents are given unsafe directories", script: func(c *cluster) { askEveryProcess(c); offerUnsafeSockets(c) }, storeFlags: steady, noOperator: true},
		{name: "other-cluster", about: "the addresses of a member and a primary pass to another cluster", script: addressesPassOn, shows: namesCluster, spares: 3, careful: true},
		{name: "no-tcp", about: "TCP is blocked everywhere; a primary dies; then everything restarts", script: noTCP, shows: withoutTCP, onlyUDP: true},
		{name: "hidden-store", about: "a client machine reaches every server and no member", script: storeIsHidden, needsTLS: true},

		{name: "restore-predecessor", about: "a cluster is restored at other addresses, and the old one regains power", script: predecessorReturns, shows: haltsPredecessor, spares: 4, noOperator: true},
		{name: "restore-predecessor-cut", about: "the same, but the new members reach only one of the old", script: predecessorIsBarelyReached, shows: haltsPredecessor, spares: 4, noOperator: true},
		{name: "restore-drill", about: "a drill takes the addresses of a lost cluster, before the real restore", script: drillTakesTheAddresses, shows: namesCluster, noOperator: true, routine: true},
		{name: "restore-named", about: "a tenant is advanced after the backup; two restores name it", script: restoreTwice(true), shows: restoresAdvances, noOperator: true},
		{name: "restore-advanced", about: "the same, with a bare --advanced-to", script: restoreTwice(false), shows: restoresAdvances, noOperator: true},
		{name: "restore-untold", about: "an init and a restore leave out an advance that the servers remember", script: restoreUntold, shows: restoresAdvances, noOperator: true},
		{name: "upgrade", about: "a released build rolls forward, back and forward, and is finalized", script: rollAndFinalize, shows: upgrades, needsOlder: true},
		{name: "upgrade-disks", about: "this build starts from a released one's disks, and restores its backup", script: openOlderFiles, shows: upgrades, needsOlder: true},
		{name: "crowd-readers", about: "200 commands at once keep reading a catalog of 400,000 tenants, and a primary dies", script: crowdReads, shows: readersAreFree, groups: 20_000, noOperator: true, extraSlots: alone},

		{name: "old-membership-forgotten", about: "old-membership, but the server has lost its file", script: oldMembershipForgotten, spares: 3, noOperator: true},
		{name: "old-membership-unseen", about: "the same, but nothing shows that the disks are copies", script: oldMembershipUnseen, spares: 3, noOperator: true},

		{name: "ahead-failovers", about: "each kind of fault hits a primary whose groups are ahead, and take large ranges", script: failoversAhead, shows: startsAbove, extra: largeRanges},
		{name: "ahead-forgotten", about: "such a primary stalls, and members that heard it last restart, die or lose their disks", script: witnessesForget, dialled: true, shows: startsAbove, extra: largeRanges},
		{name: "ahead-gathered", about: "among 18 servers, such a primary fails with a gatherer, and then with its zone", script: gatherersFail, shows: gathersRounds, extra: largeRanges, servers: 18, memberCores: 4, extraSlots: 1},
		{name: "ahead-slow-link", about: "all that such a primary sends is delayed by 80 ms", script: linkSlows, shows: startsAbove, extra: largeRanges},
		{name: "sick-server", about: "a primary whose groups are ahead is stopped for 70 ms in every 100", script: serverIsThrottled, routine: true, extra: largeRanges},
		{name: "sick-members", about: "the store's leader and then another member are stopped so, and a primary dies each time", script: membersAreThrottled, routine: true},
		{name: "failover-shifts", about: "each kind of fault hits a primary, in real time", script: failoversInRealTime, noOperator: true},
		{name: "follow-clients", about: "the balancer brings tenants that are ahead to their clients' zones, and a zone's servers die", script: tenantsGoHome, shows: followsClients, extra: localCalls, noOperator: true},
		{name: "disk-reserved", about: "others fill every member's volume; then failovers, restarts and a blackout", script: volumesFill, shows: keepsRoom},
		{name: "disk-then-zone", about: "one disk hangs, and then a minority of the store dies with a primary", script: diskFailsBeforeZone, dialled: true},
		{name: "files-lost", about: "every running member's files are deleted, replaced or overwritten; then a command and a blackout", script: filesAreLost, shows: staysDone},
		{name: "disk-overrun", about: "on volumes that others keep full, members catch up with large commands, one from a damaged log", script: catchUpOnFullVolumes, shows: keepsRoom, extraSlots: 1},
		{name: "disk-needed", about: "a member that cannot save is needed by servers that have registered since", script: unsavingMemberIsNeeded, shows: grantsUnsaved, extra: largeRanges, storeFlags: steady, noOperator: true, dialled: true},
		{name: "tickets", about: "clients that make no more handshakes outlast a blackout; then revocations, and another with an old disk", script: ticketsOutlast, shows: ticketsLast, needsTLS: true, noOperator: true, dialled: true},
		{name: "upgrade-crashes", about: "blackouts change the build forward, back and forward; primaries die as it is finalized", script: crashBackAndForth, shows: upgrades, extra: largeRanges, needsOlder: true},
		{name: "admin-churn", about: "a program creates and deletes tenants, while each kind of fault hits the store's leader", script: programChurns, shows: changesOnce},
		{name: "faulty-caller", about: "a caller leaks connections to an agent, and reads no answers; a primary dies", script: serverDies, shows: agentIsFair, extra: faultyCaller},
		{name: "busy-agent", about: "an agent with 10,000 calls a second for 40,000 tenants, and some for unknown ones, is cut off for 6 s", script: busyAgentIsCutOff, groups: 2000, extra: busyAgent, extraSlots: 1},
		{name: "memory-store-bounds", about: "memory-store-behind, while servers are asked for the bounds far more often", script: storeResumesBehind, shows: haltsGoneBack, extra: manyBounds, noOperator: true, dialled: true},

		{name: "compactions", about: "large commands fill the logs, and power fails as they are compacted, at last on full volumes", script: compactionsAreCut, shows: compactsSafely, dialled: true, extraSlots: 1},
		{name: "thin-link", about: "a member with an empty disk and a restarted server fetch 60,000 tenants over a thin link", script: catchUpThinly, shows: thinLinkWorks},
		{name: "members-late-tcp", about: "TCP between members takes 700 ms longer than UDP, and a primary dies", script: membersTCPIsLate, noOperator: true},
		{name: "members-jitter", about: "each packet between members takes 0 to 500 ms, and a primary dies", script: membersHaveJitter, noOperator: true},
		{name: "slow-servers-cut", about: "a zone's servers answer up to 600 ms late, and are cut off; the clients' UDP reaches only them", script: slowServersAreCutOff, onlyUDP: true, noOperator: true, routine: true},
		{name: "client-lossy", about: "a client machine loses half of its packets each way, and a primary dies", script: clientLosesHalf, shows: bearsLoss, onlyUDP: true},
		{name: "small-datagrams", about: "datagrams of over 512 bytes are dropped within the cluster; a server is drained, and a zone's servers die", script: onlySmallDatagramsPass, servers: 18, goClients: 6, groups: 900, noOperator: true, extraSlots: 1},

		{name: "secrets-lost-no-udp", about: "after 20 s a bare majority returns without its secrets; no UDP passes between clients and members", script: secretsAreLostWithoutUDP, extra: quietCallers, needsTLS: true, onlyUDP: true, goClients: 12, memberCores: 4},
		{name: "secrets-lost-slow-links", about: "the same with UDP, but each packet to a client takes 20 to 150 ms", script: secretsAreLostOnSlowLinks, extra: quietCallers, needsTLS: true, onlyUDP: true, goClients: 12, memberCores: 4},

		{name: "restore-old-volumes", about: "a cluster is restored at its own addresses, and after a power cut its old volumes return", script: replacedVolumesReturn, shows: refusesReplaced, noOperator: true},
		{name: "restore-held", about: "a cluster is restored at other addresses while its members are only paused", script: oldMembersAreOnlyPaused, shows: restoreIsHeld, spares: 4, noOperator: true},
		{name: "old-store-at-creation", about: "old-store-at-once, but the command creates a tenant, and the servers' disks are slow", script: powerFailsAtACreation, shows: markIsSaved, noOperator: true, dialled: true},

		{name: "cells-leaders", about: "tenants move to and fro, while each cell's leader and a server are killed, paused or cut off", script: traveling(cellsLoseLeaders), shows: transfersAreSafe, extra: travelers, servers: 3, goClients: 24, extraSlots: 2},
		{name: "cells-outage", about: "likewise, while one cell loses power and then the other is paused; new agents start each time", script: traveling(cellsGoDown), shows: transfersAreSafe, extra: travelers, servers: 3, goClients: 24, extraSlots: 2},
		{name: "cells-cut", about: "likewise, while the cells are cut apart, briefly and for long, in one direction or both", script: traveling(cellsAreCutApart), shows: transfersAreSafe, extra: travelers, servers: 3, goClients: 24, extraSlots: 2},

		{name: "snapshots-mixture", about: "mixture-wild, with calls for snapshots", script: mixture(false, nil), extra: snapshots, onlyUDP: true, dialled: true},
		{name: "snapshots-outage", about: "calls for snapshots, also of advanced tenants, while no member can save for 18 s", script: timeStandsStill, extra: snapshots, onlyUDP: true, dialled: true},
		{name: "agent-manages", about: "tenants are changed through `tso agent --manage`, under faults, a change of members and a blackout", script: agentManagesTenants, shows: agentManages, spares: 1, onlyUDP: true, dialled: true},
		{name: "restore-followed", about: "a cluster is restored at its own addresses, and no Go client or agent restarts", script: callersFollow(false), shows: followsRestore, extra: snapshots, onlyUDP: true, extraSlots: 1},
		{name: "restore-followed-elsewhere", about: "likewise, but the members have new addresses, which only the servers can tell", script: callersFollow(true), shows: followsRestore, extra: snapshots, spares: 4, onlyUDP: true, extraSlots: 1},
	}))
}

// alone is more slots than any machine has, for an episode that is judged in milliseconds.
const alone = 1000

func routinely(some []episode) []episode {
	return each(some, func(e episode) episode { e.routine = true; return e })
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

// hold keeps the faults for long enough that a caller who is not served despite them is late.
func hold() { sleep(13) }

// mostMembers is the largest store that the product allows.
const mostMembers = 6

// majority is over half of the members. Beside a vacant seat that is one too few to serve, so an episode that leaves
// only this many shows that they confirm nothing which a restart could lose.
func (c *cluster) majority() int { return len(c.members)/2 + 1 }

// minority is the rest of the members.
func (c *cluster) minority() int { return len(c.members) - c.majority() }

// oldDiskParty picks a bare majority from c.store(), without the leader: a minority that will lag, one member that will
// get an old disk, and, only in an even store, the one further member that a majority then needs.
func (c *cluster) oldDiskParty(store []*machine) (lagging []*machine, reverted *machine, further []*machine) {
	return store[c.majority():], store[1], store[2 : 1+c.majority()-c.minority()]
}

func (c *cluster) zone(of *machine) []*machine {
	return those(c.nodes(), func(m *machine) bool { return m.zone == of.zone })
}

func (c *cluster) primary() *machine { return c.group(busyTenant)[0] }

// A fault begins at once, and returns the function that ends it.
type fault struct {
	name  string
	begin func(c *cluster, victims []*machine) (end func())
}

var faults = []fault{
	{"kill", func(c *cluster, v []*machine) func() { c.kill(v...); return func() { c.boot(v...) } }},
	{"off", func(c *cluster, v []*machine) func() { c.powerOff(v...); return func() { c.boot(v...) } }},
	{"pause", func(c *cluster, v []*machine) func() { c.pause(v...); return func() { c.resume(v...) } }},
	{"restart", func(c *cluster, v []*machine) func() { c.restart(v...); return func() {} }},
	{"cut", func(c *cluster, v []*machine) func() { return c.isolate(v...) }},
	{"deaf", func(c *cluster, v []*machine) func() { return c.cutOneWay(except(c.all, v...), v) }},
	{"mute", func(c *cluster, v []*machine) func() { return c.cutOneWay(v, except(c.all, v...)) }},
	{"split", func(c *cluster, v []*machine) func() { return c.cut(v, except(c.nodes(), v...)) }}, // Clients reach both sides.
}

// plainEpisodes brings each fault on each kind of victim.
func plainEpisodes() (all []episode) {
	for _, victims := range []struct {
		name, about string
		choose      func(*cluster) []*machine
	}{
		{"servers", "the busy group's primary and a standby", func(c *cluster) []*machine { return c.group(busyTenant)[:2] }},
		{"member", "a member that does not lead", func(c *cluster) []*machine { return c.store()[1:2] }},
		{"leader", "the store's leader and a primary", func(c *cluster) []*machine { return []*machine{c.store()[0], c.primary()} }},
		{"zone", "the zone of the store's leader", func(c *cluster) []*machine { return c.zone(c.store()[0]) }},
		{"store", "every member", func(c *cluster) []*machine { return c.members }},
	} {
		for _, f := range faults {
			all = append(all, episode{name: f.name + "-" + victims.name, about: f.name + ": " + victims.about, routine: true, short: true, script: func(c *cluster) {
				c.push(busyTenant)
				f.begin(c, victims.choose(c))
				hold()
			}})
		}
	}
	return all
}
