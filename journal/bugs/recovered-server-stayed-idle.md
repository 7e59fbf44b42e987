# A recovered server stayed idle beside overloaded ones

Date: 2027-01-10. Found by the tests at the system's limits, as a lead, and by runs on shared VMs.

- **How it showed.** Two or three servers of nine led next to no groups for 30 s, while the rest were overloaded.
- **Causes,** by reading, and each then shown in the planner's tests. A dismissed server got back only three quarters of
  what it had last read, which for a starved one is nothing. A share rose only while the queue was under 20 ms, which
  noise can deny to every server. And a server that had often failed was kept out for up to 160 s, however full the rest
  were.
- **Fix.** While the others have queues, a well server gets half a share at least. A queue below the median counts as
  well. A full fleet ends a probation after 10 s. A rest also ends when a server that carries a whole load is cut again.
- **The opposite mistake,** which 0.4.0 had too, showed in the next run on VMs. A share grew back while its server could
  not yet be given groups, and a machine that still lost 59% of its CPU got 36,000 requests a second in one round. For
  its first 30 s a share now keeps within a third of the load that its server carries.
- **Cost.** In a full fleet, a server that keeps failing is tried every 10 s, and each try can cost its tenants a
  failover. One that has been idle for over 30 s is still loaded at once, and a new leader of the store knows no shares.
- **Tests.** `TestServerThatReadNothingWhenItFailedHelpsAnOverloadedFleetOnceItIsWell`,
  `TestShareRisesThoughNoiseGivesEveryServerAQueue`, `TestServerThatHasOftenFailedHelpsAnOverloadedFleet` and
  `TestServerThatWasKeptIdleAfterItsTroubleIsLoadedBySteps`.
