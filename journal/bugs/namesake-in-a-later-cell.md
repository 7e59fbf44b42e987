# A restore missed a deleted namesake in a cell that was linked after the backup

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A deletion was forgotten, and a third cell created the ID, advanced it and deleted it. A restore from before that cell's link served
  the tenant an hour back.
- **Cause.** A restored cell asked only about the IDs that it might drop, and it drops none for a cell of which its backup knows nothing.
- **Fix.** It asks every cell about all its IDs, and applies that condition only to the drops.
- **Left open.** If the namesake is alive, both cells serve the ID. Nothing says which tenant came first, and a drop could delete a live one. The two
  are reported as IDs in common. `TestRestoreBringsBackNoNamesakeOfATenantInACellLinkedLater` is marked for it.
- **Cost.** One call for each 4,096 tenants, to the cells that were skipped.
- **Test.** `TestRestoredTenantGoesOnAboveADeletedNamesakeInACellLinkedLater`.
