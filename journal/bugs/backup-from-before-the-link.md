# A backup from before the first link brings back tenants that have left

Date: 2027-01-10. Found by a reading of this journal against the known issues. **Limit:** it is CE2 there.

- **How it showed.** Such a backup was restored at new addresses, with new servers, from another operator's machine. Both cells
  then served one tenant, an hour apart.
- **Cause.** Nothing in reach knows of the link. See [the decision on pasts](../decisions/pasts.md#what-is-left).
- **Test,** marked as expected to fail. `TestBackupFromBeforeTheLinkBringsBackNoTenantThoughNothingRemembers`.

## Why no rule can cover it

Cluster a is backed up, and later destroyed with its servers and its operator's machine. In one history it was never linked. In the other it was
linked to b, and sent tenant 1 there. The backup is the same in both. So is all that the new store hears, since b knows only the old addresses.
The first restore must serve tenant 1, and so the second does too. Only the operator can tell them apart, by `tso cell add` before the restore.
To ask that of every restore would add a question that nearly all answer with "no", to the command that is given in the worst outage.

A forced create after a forgotten deletion is alike. Cell b has a tenant 1 that it made without asking, and a's backup has one. Either a had
deleted its own, or both were alive. No record says which, and to drop a living tenant is worse. A caller of both cells is told of the namesakes.

## The part that could be mended

- **How it showed.** Cell a forgot a deletion. Cell b created the ID, advanced it and deleted it. A restore of a brought the first tenant back, an
  hour below the second's timestamps.
- **Cause.** The restored cell asked only which of its IDs the other had alive.
- **Fix.** A withheld tenant is also put above the past of a namesake that the other has deleted. That is right whichever came first, so it takes
  no guess. The tenant does come back, like any that was deleted after its backup.
- **Left.** IDs that the two cells may have had in common at the backup are not asked about, and the other may have forgotten its deletion too.
- **Tests.** `TestRestoredTenantGoesOnAboveWhatItsIDHasSinceHadInAnotherCell` and `TestRestoredTenantGoesOnAboveANamesakeThatAnotherCellHasDeleted`.
