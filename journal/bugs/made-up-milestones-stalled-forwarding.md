# One tenant's made-up milestones stalled other tenants' forwarded calls

Date: 2027-01-09. Found by an independent stress test (SX1).

- **How it showed.** A client that was limited to one tenant sent each server 300 requests a second, each with another
  milestone. The p99 of other tenants' HTTP calls went from 10 ms to 1.9 s, and standbys took the group from its healthy
  primary.
- **Cause.** The primary answered `NoLease`, which a forwarder takes to hold for the whole server. Each milestone had
  retries of its own. And a standby counted such a request as proof that the primary was out of reach.
- **Fix.** A peer is told `Behind`, which concerns only the request. A server forwards one milestone that it lacks for
  each tenant in a second, and claims no group for such a request.
- **Cost.** If a server has missed two changes of members, a tenant's clients that know different ones are not forwarded
  in the same second.
- **Tests.** `TestPrimaryTellsNoPeerThatItLacksALeaseForOneRequestsMilestone` and
  `TestMadeUpMilestonesAreSeldomForwardedAndClaimNoGroup`.
