# A lost cell that had sent no summary counted as having advanced nothing

Date: 2027-01-10. Found by a reading of the fixes of cells, and then shown on real processes. See [the decision](../decisions/silent-cell-is-lost.md).

- **How it showed.** A cell of 0.4.0 advanced a tenant and was lost. The ID went 3,599 s back in a cell of version 6, both after
  `tso cell remove --force` and at `tso tenant create --force`.
- **Cause.** A header with no summary looked like one whose summary was empty.
- **Fix.** A header says that it has one. Without that, both commands are refused until they have `--above`.
- **Cost.** A flag of `tso cell remove`, and a bit in each header.
- **Tests.** `TestTenantOfALostCellOfTheReleaseIsCreatedAgainOnlyAboveABound`, `TestCellThatSentNoSummaryIsGivenUpOnlyWithABound` and
  `TestCreateIsForcedPastACellThatSentNoSummaryOnlyWithABound`.
