# Another cluster's disk led servers and commands to that cluster

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** After a blackout, one member started before the rest, on a copy of another cluster's disk. A server
  then joined that cluster and went an hour back, and `tso tenant delete` deleted that cluster's tenant.
- **Cause.** The member found out its mistake only from its peers. Until then it named the other cluster's members to
  everyone who asked.
- **Fix.** A member refuses a disk whose cluster has never had any address in `--peers`. Its own disk, however old,
  lists it. Callers also [check the cluster for themselves](stale-address.md) now.
- **Cost.** A disk cannot be moved to a member at a new address whose `--peers` are all new too.
- **Test.** `TestAnotherClustersDiskLeadsNobodyToThatCluster`.
- **Attacked.** An independent check read the rule against old disks and restores, and found no hole. The test fails
  without the fix.
