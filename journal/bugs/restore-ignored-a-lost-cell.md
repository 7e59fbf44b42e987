# A restored tenant went back, though a third cell knew how far a lost one had advanced it

Date: 2027-01-10. Found by a reading of the fixes of cells, and then shown with real catalogs.

- **How it showed.** A tenant left after the backup, and was advanced in a cell that was then lost. The restore of its first cell served it 59 minutes back.
  If the lost cell was linked after the backup, nothing asked the operator about it.
- **Cause.** Only a create looked at the summaries of lost cells. And a header had a third cell's summary only once that cell had been removed.
- **Fix.** Every header has every summary, which deletes a condition. As the withholding ends, the restored tenants and those that are due are put above the
  summary of each cell that has been lost since the backup, and has not answered.
- **Not chosen.** To raise them as the news comes would miss the tenants that a later answer brings. To compare the loss's date with the backup's would trust two
  cells' clocks. To demand `--above` at each such removal would raise every tenant, and would not help where another cell made the removal.
- **Cost.** A restored tenant between the lost cell's first and last advanced ID goes ahead, though it may never have been there. A backup that is taken after
  every cell's removal avoids that.
- **Tests.** `TestRestoredTenantGoesOnAboveWhatAThirdCellKnowsOfALostOne`, `TestLossThatTheBackupKnowsOfRaisesNoTenant`, and the rule `heeds_losses` in
  [the model](../../spec/losses.pml).
