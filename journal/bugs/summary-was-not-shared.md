# A lost cell's summary reached other cells as one number, or not at all

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** A cell that was linked after the loss sent a tenant an hour back while the survivor was paused
  (VC6). With three cells, one advanced ID put unrelated new tenants a year ahead, and `--above --force` did not
  overrule that (VC4).
- **Cause.** Cells did not pass a summary on. They folded it into the bound of their forgotten IDs, which has no span
  and is no guess.
- **Fix.** The folding is gone. Headers and pages of pasts carry the summaries, and every cell keeps them. A header also
  carries the bound that its cell has taken over from others.
- **Cost.** About 45 bytes in a header for each lost cell. A cell that already knows of 63 others still folds the
  summary of one more.
- **Tests.** `TestSummaryOfALostCellReachesOneThatIsLinkedLater`, `TestOperatorOverrulesASummaryThatAnotherCellHasToo`,
  `TestBoundThatACellHasTakenOverOutlivesItsLoss`.
