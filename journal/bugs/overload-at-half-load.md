# An overload at half load passed from server to server

Date: 2027-01-09. Found by an independent test at scale (P160), and left open by
[the first fix](quiet-clients-fed-an-overload.md).

- **How it showed.** In the simulator, 1,000 quiet clients kept 12 servers 50% busy. Under four seeds of five, calls
  still failed 15 s after an outage of the store.
- **Cause.** Three timers of a few hundred milliseconds took a queue of a second for a failure, and a fourth for a loss.
  1. A client remembered how slow an overload's replies had been, but waited 200 ms at most. So a server that was left
     with a backlog got each call several times, and never drained.
  2. Standbys that had queues themselves claimed each other's groups. That put most servers on probation, so the
     balancer could give them nothing.
  3. After the restart, the servers that registered 300 ms before the others got their groups: once, three got all 240.
  4. A member repeated unconfirmed deltas at each renewal, which was up to 100 times a second.
- **Fix.** The client waits up to 1 s. A standby whose mark is answered 400 ms later than its renewals waits 3 s to
  claim. Vacant groups wait while two or more of their servers are heard, for the 2 s that were already the limit.
  Repeats of deltas slow down to ten a second.
- **Cost.** For 64 replies after an overload, each of a client's tries in a failover can take 1 s. In the simulator a
  failover 3 s after an overload took 1.19 s, against 1.15 s. A restart can take 1.7 s longer for the groups of servers
  that renew but cannot register. Failovers with no overload were unchanged.
- **Tests.** `TestSurgeOfQuietClientsAtHalfLoadEndsSoonAfterTheOutage`,
  `TestServersThatAllHaveQueuesDoNotClaimEachOthersGroups`, `TestFirstServerToRegisterAfterARestartDoesNotGetEveryGroup`
  and `TestRepeatsSlowDownWhileAServerStaysBehind`.
- **Still open.** At 60% the overload returns in 9 runs of 40, over four forms of the client.
  At 50% it returns in 1 run of 25 since [clients ask their standbys in an outage](two-slow-primaries.md), and in none of
  25 if they do not behind queues of a second. That would strand a client behind two such servers.
  At both loads it begins before the outage: clients that
  have never met a queue send four datagrams for a call that waits 30 ms, which is the price of a quick failover.

| causes mended | runs that fail at 50% | at 60% |
|---|---|---|
| none | 4 of 5 | |
| none, and no claims at all | | 3 of 5 |
| 1 | 2 of 10 | |
| 3 | 5 of 10 | |
| 4 | 3 of 5 | 4 of 5 |
| 1 and 3 | 1 of 10 | 7 of 10 |
| **all** | 0 of 15 | 1 of 10 |

We also let a standby be slow to claim once two primaries had answered it late. That evidence comes after the first
claims, and added nothing to the rest. With it, a client's wait of 0.5 s and not 1 s failed 7 runs of 10 at 60%.
