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

## The second fix

The count of gains is gone. A silent cell is removed only by force, whether or not it had been emptied: see
[the decision](../decisions/silent-cell-is-lost.md). `TestDeletedTenantsOfARetiredCellGoOnAboveTheirPasts` shows the refusal.

## Why no rule can cover the rest

Cell a is cut off from all others, and is then destroyed. In one history nothing happens meanwhile. In the other, its operator advances tenant 1 by
a year, and a caller takes a timestamp. Every surviving process has had the same messages in both. So a later create of tenant 1 gets the same
value in both, and no finite lead covers every advance.

Only the operator knows, and can say so with `tso cell remove --force --above`. The other way out is to refuse an advance while any cell is down.
An advance is the remedy for a tenant that has gone back, so it must not depend on another cell.
