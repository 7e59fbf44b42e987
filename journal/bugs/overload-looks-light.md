# An overloaded server was replaced as if its load were light

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** `TestStallOfOneBusyServerBringsDownNoOther` failed under 6 of 100 values of `-sim.seed`, of which
  CI runs one. While one of six busy servers was stalled, another was revoked (4 seeds), or lost its groups to claims
  (2).
- **Cause.** The store spares a server in trouble that serves more than any healthy one, since load may be the cause. It
  went by the latest report. But every request now needs a round of grants, so a server that loses its grants to an
  overload serves far fewer: one's rate fell from 651 a second to 81. Its standbys also find it silent. One that was
  idle, and so saw no congestion of its own, claimed its groups.
- **Fix.** The store also goes by a rate that was reported twice in the last 4 s. For the first 3 s of such a server's
  trouble it drops claims against it, so that the balancer can relieve it. One of those 100 seeds still fails (43), in
  which only one report was high. Going by the highest report mended that too. But a quiet, lossy server's burst of
  repeats then spared it, and `TestServersThatAreAllLossyButOneAreReplacedInTime` failed under 9 of 300 seeds, not 1.
- **Cost.** A primary can keep its groups for up to 3 s more, if it was just busier than every healthy server, served
  over 300 requests a second, and misses over 30% of its grants.
- **Tests.** `TestServerWhoseRateHasCollapsedUnderLoadIsSparedForATime`,
  `TestClaimsAgainstAnOverloadedPrimaryWaitOnlyForATime`, and the scenario under `-sim.seed` 2.
- **Attacked.** An independent check hid a primary that was asked 500 times a second from the other servers, and from
  one client or both. Its grants were lost steadily, in bursts, or along with every server's. In 216 simulated runs,
  under three leases, the longest wait was 3.9 s. The two tests fail if only the latest report counts.
