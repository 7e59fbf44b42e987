# A lost cell's bound did not cover the tenants that its removal released

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A tenant left after the backup, and was advanced. Both cells were lost. The restored one gave up the other with a true `--above`,
  and served the tenant 3,565 s back.
- **Cause.** Only creates read the bound.
- **Fix.** If the lost cell has not answered the restore, its bound raises the least offset before the tenants are released. The guide now asks the
  restore for the tenants that have gone to such a cell too.
- **Cost.** A bound that is ahead puts every tenant of that cell ahead for good, as an `--advanced-to` that names no tenant does.
- **Test.** `TestBoundOfALostCellCoversTheTenantsThatItsRemovalReleases`.
