# Who decides that a server is dead

Date: 2027-01-04

- **Problem.** A lease makes it safe to replace a server, but does not say when to do so. With a short lease, it is easy
  to replace a healthy one.
- **Choice.** Every store member judges each server's silence, and the leader acts when a majority agrees. A server is
  suspected only while some other server is healthy, so a fault of the store condemns nobody.
- **Deciding figure.** None; reasoned. [failover.md](failover.md) has the later measurements.
- **Superseded in part.** The thresholds changed with [the adaptive lease](adaptive-lease.md), and a server that is
  heard is now [judged by its service](judging.md).

---

A lease from a majority's promises makes revocation safe. It does not say when to start one, and
a short lease makes a wrong start likely. Reasoned, not measured; the figures are in `failover.md`.

**Who suspects.** If the leader alone judged silence, a leader that stalls, or loses one link, would depose
healthy servers, and a new leader would have to start its count again. So every member judges, in the Hello
that it sends the others anyway, and the leader acts on a majority. The same message carries the reports that
promises have run out. After an election the new leader already holds both.

**When.** At 90% of the lease. The promises run out at 110% and 20 ms, so `Revoking` commits while they are
still running and costs no time. Starting earlier would gain nothing, since promises are counted from the last
renewal either way.

**Not deposing the fleet.** We began with three guards: one for a member's own stall, one for a store cut off
from all servers, and one for the moment when such a cut heals and some servers are heard a little before
others. One rule replaced them: *a server is suspected only if another has been well for as long as this one
has been ill.* A stall or a cut silences all alike, so nobody qualifies as the healthy one. That proved
too weak a brake in a large fleet: [peak.md](peak.md) and [scale.md](scale.md) have what was added.

**Fences ride on renewals.** A renewal says how far its sender has followed the catalog, which confirms every
seal up to there. So "leaves a fence unconfirmed" and "is behind" are one condition.

**SIGTERM is a revocation that the holder starts.** Draining group by group would work, but a server that has
stopped issuing for good can say so, and its word needs no waiting: one entry, whatever it led.

**Servers read no wall clock.** Each promise carries the time that a majority of the store has reached. A server
whose own clock was a day behind would otherwise hand out timestamps that stand still.
