# A restore brought back a tenant whose ID another cell had taken

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** a reading of [an earlier entry](namesakes.md).
- **How it showed.** A cell forgot a deletion, after 200,000 more or by a restore. Another created the ID. A restore from before the deletion served it too.
- **Cause.** Only a deletion that was remembered made the create a recorded move.
- **Fix.** A restored cell asks each other which of its tenants' IDs that one has made sure to be alone with. It drops those, unless its backup doubted them.
- **Cost.** One call to each cell for 4,096 tenants, before the restored cell serves. The backup must be of version 6.
- **Tests.** `TestRestoreBringsBackNoTenantThatAnotherCellHasCreatedAgain`, `TestRestoreDropsNoTenantThatHadANamesakeOrWasOnItsWay`.
