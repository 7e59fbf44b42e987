# A restore's advance did not cover a lost tenant in another cell

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the adoption by the manual, the test from other systems' reports, and a reading of this journal.
- **How it showed.** A tenant was created an hour ahead after the backup. Its cell was restored with a true `--advanced-to` that named no tenant. Created again
  in another cell, it went back.
- **Cause.** A cell said nothing of an ID that it had no record of.
- **Fix.** Each answer carries a bound for those, and the new tenant gets the offset that it needs. At version 5 the create is refused, and told what to give.
- **Cost.** New tenants of all cells start ahead until the clock has passed the bound.
- **Tests.** `TestLostTenantOfARestoredCellGoesOnAboveItsPastInAnother`, `TestTenantThatARestoreHasLostGoesOnAboveItsPastInAnotherCell`.
