# A cell that was once emptied never counted as lost

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** An emptied cell made a tenant by force while the other was paused, advanced it, and was lost. It
  was removed without `--force`, and the tenant went an hour back (VC2).
- **Cause.** Only a create's probe, or a move between those two cells, ended its standing as emptied. A forced create
  and an arrival from a third cell did not.
- **Fix.** Each header counts its cell's creations and arrivals, and a higher count ends that standing. A late header
  has no higher count. [losses.pml](../../spec/losses.pml) models it.
- **Cost.** A number in each header. **Still open:** a cell that is lost before any other has heard of the tenant leaves
  no trace of it.
- **Tests.** `TestEmptiedCellThatGetsATenantUnaskedCanBeLost`, `TestLateHeaderOfAnEmptiedCellDoesNotReopenIt`. Expected
  to fail: `TestTenantGoesOnAboveAnAdvanceThatItsLostCellToldNobodyOf`.
