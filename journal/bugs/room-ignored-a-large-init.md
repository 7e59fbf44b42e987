# A member's room ignored the tenants that a small command had made

Date: 2027-01-09. Found by an independent test of real processes (DC3).

- **How it showed.** After `tso init` with 3.3 million tenants, each member kept two files of 3 MiB, and not of 24 MiB.
  Others filled the volumes. Each member that then restarted could save nothing, and in the end nothing failed over.
- **Cause.** The room goes by the last snapshot, which was still the empty one. Only the size of the entries, or the time
  to apply them, brought a new snapshot.
- **Fix.** The log is also compacted once the tenants outgrow the last snapshot by half of what the log may grow.
- **Cost.** One more snapshot after such a command, which is written in the background.
- **Test.** `TestASnapshotFollowsASmallEntryThatMakesTheCatalogLarge`. The real members now took 24 MiB for each file, and
  the failover took 0.1 s.
