# A backup from before the first link brings back tenants that have left

Date: 2027-01-10. Found by a reading of this journal against the known issues. **Limit:** it is CE2 there.

- **How it showed.** Such a backup was restored at new addresses, with new servers, from another operator's machine. Both cells
  then served one tenant, an hour apart.
- **Cause.** Nothing in reach knows of the link. See [the decision on pasts](../decisions/pasts.md#what-is-left).
- **Test,** marked as expected to fail. `TestBackupFromBeforeTheLinkBringsBackNoTenantThoughNothingRemembers`.
