# A cell that was once retired never counted as lost

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second test of the fixes of cells, on real processes.
- **How it showed.** A retired cell created a tenant by force, advanced it, and was lost. In the cell that had retired
  it, the tenant went an hour back, though a third had the summary.
- **Cause.** Only a new link ended `Retired`, and the summaries of a retired cell were ignored.
- **Fix.** It ends when the cell says that it has gained a tenant, or when another's summary of it says more than was
  known.
- **Tests.** `TestRetiredCellThatGetsATenantCanBeLost`.
