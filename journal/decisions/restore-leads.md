# A restore is compared by the lead that it gives each tenant

Date: 2027-01-09

- **Problem.** Eleven scripts made a restore go wrong, most of them by following the guide.
- **Choice.** One form, `catalog.Leads`, for the plan, the receipts and the servers' files. Evidence only refuses, and
  prints a value that covers it.
- **Deciding figure.** 200 random lives of a cluster, of 30 steps each, send no tenant back.

---

The other options were reasoned, and not built.

- *Raise the tenants to what servers say.* The new store cannot check that, and one stolen key could use up every
  tenant's timestamps.
- *Refuse an init beside any earlier file.* An init starts above a cluster that was never ahead, so that would break
  scripts for no gain.
- *Count only the files of the backup's own cluster.* A backup cannot name its successors. `spec/recollections.pml`
  gives a wrong answer then, and also with only the highest offset in the file.
- *Keep every offset in a server's file.* It is written each second, and an import can advance millions of tenants.
- *Let `restore --overrule` set the files aside.* That flag is given for a process that is left over, and would drop
  the check unnoticed. It takes `tso member overrule` with the servers' addresses.

This also supersedes choice 4 of [the successor's calls](successor-witness.md) with choice 1, for callers of this
release. An old log cannot tell when a restore took place, and `--drill` has now been released.
