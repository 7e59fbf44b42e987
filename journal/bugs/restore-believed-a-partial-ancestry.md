# A restore passed over a cluster that had forgotten its ancestors

Date: 2027-01-09. Found by an independent test of the operator's tools (DA1).

- **How it showed.** 0.2.0 had restored a cluster in place twice. It was upgraded, and lost half of its members. The
  first backup was restored elsewhere without a refusal, and once those members returned, both clusters served.
- **Cause.** Only a backup said [whether an ancestry is complete](restore-missed-a-released-cluster.md). A store without
  a majority gives none, and the command then believed the status.
- **Fix.** The status says it too, as `store.founder_unknown`. Only a cluster that still runs 0.2.0 is asked for a backup.
- **Cost.** None.
- **Attacked.** A further restore, at version 4, took the first ancestor on record for the founder, so the ancestry
  looked complete again (EA3). The catalog and its backups now record that the line is longer. Such a cluster, and all
  that descend from it, cost an unrelated restore an `--overrule` if they have its old addresses.
  `TestLaterRestoreLeavesAClustersOriginUnknown`.
- **Test.** `TestRestoreIsRefusedBesideAMinorityOfAnUpgradedClusterOfUnknownOrigin`.
