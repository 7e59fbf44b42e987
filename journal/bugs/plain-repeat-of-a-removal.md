# A removal that was repeated without force kept no summary

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** A cell was removed by force while it ran, advanced a tenant, and was lost. A plain repeat exited 0,
  and the tenant went an hour back (VC7).
- **Cause.** The leader asked only a linked cell, and so took one that ran on for gone and empty.
- **Fix.** A cell that had tenants at its removal is asked like a linked one. Its summary dates from the removal that
  found it gone.
- **Cost.** The repeat needs `--force` if the cell is off, and was not emptied.
- **Tests.** `TestRemovalOfACellThatRanOnIsRepeatedOnlyByForce`.
