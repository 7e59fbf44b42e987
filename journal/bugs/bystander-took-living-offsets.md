# Emptying one cell held a third cell's restore to its tenants' advances

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** After `transfer --all` between two cells, a third's restore with `--advanced-to none` was refused,
  for a tenant that lived on elsewhere (VC9).
- **Cause.** Every linked cell took over all offsets, also those of tenants that had taken theirs along.
- **Fix.** None: it is **open**. Pages of pasts left out the tenants that had gone to a linked cell, and
  [pasts.pml](../../spec/pasts.pml) passes without them. That [sent a tenant back](heir-without-a-summary.md), and was
  undone. The guide asks for a backup of each cell.
- **Tests.** `TestBystanderTakesOverNoOffsetOfATenantThatLivesOn`, which is expected to fail.
