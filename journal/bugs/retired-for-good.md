# A cell that was once retired never counted as lost

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second test of the fixes of cells, on real processes.
- **How it showed.** A retired cell created a tenant by force, advanced it, and was lost. In the cell that had retired
  it, the tenant went an hour back, though a third had the summary.
- **Cause.** Only a new link ended `Retired`, and the summaries of a retired cell were ignored.
- **Fix.** It ends when the cell says that it has gained a tenant, or when another's summary of it says more than was
  known.
- **The same before the removal.** The test of that fix sent a tenant back in a cell that was down meanwhile, and still counted the
  lost one as emptied. It joined the summary first, and then retired that cell. A summary that says more now ends `EmptiedAt` too.
  That fix [left a hole too](summary-was-doubted.md), and [a simpler rule](../decisions/silent-cell-is-lost.md) has replaced both.
- **Tests.** `TestRetiredCellThatGetsATenantCanBeLost` and `TestEmptiedCellThatGetsATenantUnheardIsLostAndNotRetired`.
