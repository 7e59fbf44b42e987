# A failover jumped by seconds while a member's heartbeats moved to TCP

Date: 2027-01-09. Found by the simulator's [judge of steps](weak-judges.md). It was known issue J51.

- **How it showed.** One member had just restarted, and UDP was blocked at another during a failover. The group jumped by
  up to 3 s, though a majority knew what the server had taken.
- **Cause.** The leader [waits for a member that may know](jump-after-a-slow-release.md), but only if it had heard that
  member within four heartbeats. The change to TCP takes a quarter of a second.
- **Fix.** It waits for any member that still counts as reachable, which is for 0.5 s.
- **Cost.** If a member dies with the server, and no majority knows without it, that failover takes up to 0.5 s.
- **Test.** `TestFailoverMovesNoTimeThoughUDPIsBlockedJustThenAtAMemberThatKnows`. A trial also blocked UDP at 20 moments
  around the failure, with and without 25 ms between the members, and none jumped. It was not tried on real processes.

## What remains: J53

For a while the guarantees counted fewer members as knowing than those of 0.2.0 did. The promise is now as it was, and the
difference is a known issue. Its two tests fail at e7d5cee1 too, with jumps of 2.3 and 1.8 s, so no fix has caused it.

- **A member that knows stays out of reach.** To wait for it would break the 10 s. To do without it leaves half of the
  members, who may share only one with the majority that confirmed the last value. That one may have been restored from a
  snapshot, and the successor would then repeat values.
- **The server has not vouched for a restarted member.** That member's renewals may come from a clone of the server's
  memory, which has forgotten values too. Only a round that is exclusive among those who remember can tell them apart.
