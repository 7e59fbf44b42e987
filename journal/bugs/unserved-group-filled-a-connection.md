# A tenant without a primary stopped the others on its connection

Date: 2027-01-09. Found by an independent test of the agent (CL10).

- **How it showed.** While one group could not fail over, a healthy tenant of the same C client went 13 s at a time
  without a timestamp. On one gRPC channel its calls took 8.6 s.
- **Cause.** Only throttled and stalled tenants gave up their places in a crowded connection.
- **Fix.** So do the tenants of a group that has gone unserved for 2 s while others were served, or for 5 s while
  servers answered. Tenants that can get no route count as one group. One call of each group stays, to find out when it
  is back. A tenant with fewer calls than there are places to spare keeps them all.
- **Not chosen.** Shedding every tenant that has waited a second. That would fail calls in each failover and blackout,
  and thousands of tenants could still each take a place for that second.
- **Cost.** In a failover of over 2 s, calls that nearly fill a connection are refused as `unavailable`, where they used
  to wait.
- **Tests.** `TestGroupWithoutAPrimaryGivesUpItsPlacesAndIsServedAgainLater`,
  `TestTenantsThatCanGetNoRouteGiveUpTheirPlacesAndAreServedLater`, `TestGroupWhoseServersAreAllSilentGivesUpItsPlaces`
  and `TestOutageOfTheWholeClusterEndsNoCall`.
