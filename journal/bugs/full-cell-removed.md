# A cell with tenants was removed, and still vouched for

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the adoption by the manual, and a reading of this journal.
- **How it showed.** A control plane created a tenant in a cell that was being retired, and lost it. Two cells removed each other and ran on, and a caller of both
  took a namesake's values, an hour back.
- **Cause.** `cell remove` asked nothing, and its operator's word counted though the cell answered.
- **Fix.** The leader asks, and from version 6 the catalog checks that no tenant has come since. A removed cell's creates are refused. One that is removed by
  force while it has tenants is not vouched for.
- **Cost.** Such a removal needs `--force`, and one of a silent cell takes 4 s.
- **Tests.** `TestCellThatMayHaveTenantsIsRemovedOnlyByForce`, `TestCellThatRunsOnAfterItsRemovalIsNotVouchedFor`, `TestOnlyACellThatIsStillEmptyIsRemoved`.
