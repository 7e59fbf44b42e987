# Emptying one cell held a third cell's restore to its tenants' advances

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** After `transfer --all` between two cells, a third's restore with `--advanced-to none` was refused,
  for a tenant that lived on elsewhere (VC9).
- **Cause.** Every linked cell took over all offsets, also those of tenants that had taken theirs along.
- **Fix.** Pages of pasts leave out the tenants that have gone to a linked cell. [pasts.pml](../../spec/pasts.pml)
  passes without them.
- **Cost.** Every cell still takes over the offsets of deleted tenants, as it must. So the guide asks for a backup of
  each.
- **Tests.** `TestBystanderTakesOverNoOffsetOfATenantThatLivesOn`.
