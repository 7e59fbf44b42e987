# A restore went ahead beside a cluster that 0.2.0 had restored

Date: 2027-01-09. Found by an independent test of the operator's tools (XR3).

- **How it showed.** 0.2.0 had restored a cluster at its old addresses, once or twice. Another site restored the first
  backup, and was not refused. Both served, an hour apart.
- **Cause.** The status of 0.2.0 has no ancestry, and the command took that for an unrelated cluster. And a restore below
  cluster version 4 forgets the ancestors whose addresses it takes over.
- **Fix.** If the status does not settle it, the command takes one backup of the cluster that it has found, and compares
  the ancestries. A cluster that was restored, and does not know its founder, counts until the operator overrules it.
  So does one that gives neither an ancestry nor, in 12 s, a backup.
  The first version asked once, and missed a store that was electing a leader.
- **Cost.** An unrelated cluster at the old addresses may be backed up once. If 0.2.0 restored it, the restore needs
  `--overrule`.
- **What no design can fix.** A receipt of 0.2.0 has no addresses, so its files are the same whether its cluster runs
  elsewhere or is lost, and in the latter case the restore must go ahead. Nor can a call halt a cluster that has
  forgotten the caller's ancestors: an unrelated one at those addresses has the same catalog, and must not halt.
- **Test.** `TestRestoreIsRefusedBesideAClusterThatTheReleaseRestored`.
