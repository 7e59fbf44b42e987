# A repeated removal kept the first one's date

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the second test of the fixes of cells, on real processes.
- **How it showed.** A paused cell was removed by force, woke, and served an advanced tenant for 35 s. It was lost, and
  removed again. The tenant was created elsewhere, and went 29 s back.
- **Cause.** `LostAt` was renewed only if the cell had answered the earlier removal.
- **Fix.** Every removal that cannot ask the cell renews it, unless the cell is retired.
- **Tests.** `TestRepeatedRemovalCoversWhatALostCellServedMeanwhile`.
