# A cell ignored a third's summary of a lost one

Date: 2027-01-10. Found by a reading of [the previous fix](retired-for-good.md), and shown with real catalogs. See
[the decision](../decisions/silent-cell-is-lost.md).

- **How it showed.** An emptied or removed cell made a tenant by force, and advanced it within the IDs and the offset of its old summary. A third
  cell heard that. After the loss, the ID went an hour back. So it did at a forced create in a cell that still had the lost one as linked, though
  the third's answer had the summary.
- **Cause.** A cell took its own older knowledge for better, unless the summary had grown.
- **Fix.** Every summary of a lost cell counts.
- **Cost.** If one cell removes another as lost, new tenants may start ahead in a cell that had retired it properly.
- **Tests.** `TestAdvanceWithinTheOldSummaryOfARetiredCellIsCoveredOnceThatIsLost` and `TestForcedCreateHeedsAThirdCellsSummaryOfOneThatIsSilent`.
