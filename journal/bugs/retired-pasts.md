# Retiring a cell sent its deleted tenants back

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of cells, the adoption by the manual, and the test from other systems' reports.
- **How it showed.** A tenant was advanced and deleted, its cell was retired by the guide, and the ID was created in another: an hour back, even with
  `--must-be-new`. A tenant that had passed through the retired cell was "moved" for good.
- **Cause.** A removal ended the questions to the only cell that knew.
- **Fix.** A cell takes over the other's offsets and deletions first, and learns where its own tenants went on to. That needs version 6.
- **Cost.** The retired cell must answer at the removal, or at the end of `transfer --all`.
- **Tests.** `TestDeletedTenantsOfARetiredCellGoOnAboveTheirPasts`, `TestPastsOfARetiredCellOutliveIt`, `TestCellLearnsWhatBecameOfItsTenantsInOneThatItRemoves`.
