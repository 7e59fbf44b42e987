# A server that had stalled for 18 ms inherited no group, two leases later

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** `TestServerThatWasDelayedTwoLeasesAgoInheritsItsShareOfADeadServersGroups` failed under 6 of 300
  values of `-sim.seed`.
- **Cause.** A server is the last choice as a successor until it has been free of trouble for a lease. That lease was
  counted from when its share of bad renewals had fallen again, which itself takes more than a lease of good ones.
- **Fix.** Once the share has fallen, the lease counts from the last bad renewal. One of the 300 seeds still fails
  (176), in which the share was still high at the failover.
- **Cost.** A server whose link has recovered can inherit groups up to a lease sooner.
- **Test.** `TestRecoveryCountsFromTheLastBadRenewal`.
- **Attacked.** An independent check read the change and found no fault. The test fails without the fix.
