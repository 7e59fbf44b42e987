// Package detector is the failure detector: with package health, it holds every rule by which a store member judges servers.
// Renewals and load reports go in, and suspects come out. Package peers judges the other members.
//
// The evidence about a server is its renewals, which it sends once a lease.Interval (see also lease.Overdue). Transit time is
// the time allowed for a change to reach a server: see package feed.
//
//	signal          threshold                                            action
//	--------------  -------------------------------------------------    --------------------------------------
//	silent          no renewal for its lease, counted while              suspect
//	                some other server is ready, or a new process is
//	                ready at its address; then for 250 ms at most.
//	                A far server gets its distance, up to 0.9 s.
//	                While most servers queue, each gets 250 ms.
//	                An idle one gets its rest, and in a large fleet
//	                two more. One that leads no group gets 0.9 s, but
//	                from 250 ms on has a probation as if it had failed
//	hung up         its side has closed its connection, and one renewal  suspect, whatever the allowance
//	                is missing; only under an adaptive lease
//	awaited         it is idle, and has hung up, or a standby says that  rouse it: end its rest, and judge it
//	                a client waits for it; or its zone is silent; or a   by a busy one's lease: see rest.go
//	                rest would hide that it keeps stalling
//	failing         far more of its renewals are bad than of any other   suspect
//	                server's, for half the lease's cap. If others are
//	                in trouble too, or just were: than of the best
//	                server's, for 2 s, and it is no busier than a
//	                healthy server. One that has stopped, or whose view
//	                is stuck, does not get those 2 s. A busy one gets
//	                5 s if even the best loses a tenth of its grants
//	                Under a fixed lease below 250 ms that even the
//	                best often misses: it could not serve while others
//	                could for 250 ms, and is no busier than they are.
//	                If even the best misses three grants in ten, under
//	                any lease: the same for 2 s and its distance, if it
//	                also hears no majority, or is far itself
//	spared          it is failing, but leads no group, or was on trial   do not suspect it for that; put it
//	                when it claimed one; for 10 s after that, and after  on trial
//	                any loss of a group meanwhile
//	allowance       three primaries were dismissed in 1 s after signs    bear silence for 0.9 s, and a busy
//	spent           of trouble; or in 10 s, and have since shown that    server's trouble for 10 s: see
//	                patience might have kept them. Until 10 s after      allowance.go
//	                that and any shared trouble that follows. Or over
//	                three would be dismissed in 1 s
//	stopped         the last alone holds; they went from health to       suspect them all after 120 ms, or two
//	together        silence, and at least as many servers are calm       leases if they are of one zone and a
//	                                                                     member there has stopped too: see together.go
//	holds up        for 500 ms its view has been behind, or it has been  suspect
//	a claim         quiet and unable to serve under a long lease; and
//	                it has not confirmed the seal that a claim awaits
//	holds up        it keeps its lease, but for a lease, and for 250 ms  suspect
//	tenants         at least, has lacked the entry that ends a seal,
//	                while most servers have had it
//	sick            it keeps stalling, reads too slowly, or is on a      put it on trial; suspect it unless it
//	                slow link: see package health                        is spared, or is busy and the allowance
//	                                                                     is spent; or over three machines, and
//	                                                                     a sixth of all, would have been
//	                                                                     dismissed alive in 10 s
//	degraded        its renewal is overdue; or it cannot serve; or it    give it no groups; for a lease more,
//	                is sick; or more of its renewals are bad than of     choose it last as a successor
//	                the best server's. Every incarnation begins so.
//	flapping        on probation after repeated failures, which most     choose it last as a successor
//	                servers are not
//	on trial        its last incarnation was degraded to the end         give it no groups until it has been
//	                                                                     free of trouble for 2 s
//	falling silent  its renewal is overdue, but one came within the      drop standbys' claims to its groups,
//	                length of a grant, or it has hung up (see            which will soon fail over anyway
//	                fallingSilent)
//	newly           degraded for under 3 s, with many bad renewals,      drop standbys' claims to its groups,
//	overloaded      and busier than any healthy server                   while the balancer relieves it
//	busy and        over a tenth of its renewals are bad, and it serves  drop standbys' claims to its groups
//	lossy           over 300 requests a second                           for their first second
//
// To suspect a server is to list it in this member's heartbeats. The leader starts to dismiss a server that a
// majority of members list. A renewal is bad if the server says that it cannot serve, hears no majority,
// or got this member's last grant late or never, or lost its majority in that way, or if the server's view is behind. So one measure
// covers a link that is lossy or deaf, a server that cannot save its ceilings, and one that does not follow the catalog.
//
// All grounds for suspicion compare a server with the others, so a fault of this member or of the whole network condemns nobody.
// A new incarnation has had no time for bad renewals. So it is no measure until it is tried, and then starts level with the best.
// Silence is excused while this member was stalled itself, as far as it is behind in reading, and for as long as most servers took over
// a change that the server lacks.
// journal/decisions/judging.md has the evidence for these rules.
// A primary that the store hears well, but its clients and standbys do not, is left to them: see claim.go in package server,
// and claim_lines.go here.
//
// A wrong suspicion costs a failover and never a wrong timestamp, because no majority confirms a dismissed server's answers.
// The catalog separately counts the dismissals at each address: see view.Server.Steady.
package detector
