# A transfer said that it was done, or would be, when it was not

Date: 2027-01-10.

- **Found by** the test of cells, the adoption by the manual, and the second test of the operator's tools.
- **How it showed.** A repeated `transfer --all` exited 0 while ten tenants were in no cell, and so did one to the cell itself. It was refused whole if a tenant
  had just been deleted. It promised that the stores would finish with 100,500 tenants. `transfer 1` exited 0 after the tenant had gone on from there. A
  `--cancel` of over 100,000 failed half done.
- **Cause.** The command judged by one list of the source's tenants, and by the part in hand.
- **Fix.** `--all` waits for every departure, leaves out tenants that go meanwhile, says which have come, and refuses its own cell. The message counts what was
  never offered. A repeat asks the destination. A large cancellation is tried dry first, and says how far it got.
- **Cost.** A repeat waits while the destination is down.
- **Tests.** `TestEmptyingACellWaitsForTenantsThatHaveLeft`, `TestCellIsEmptiedWhileItsTenantsAreBeingDeleted`,
  `TestTransferOfMoreThanOneCommandsTenantsSaysWhatIsLeft`, `TestRepeatsAndDryRunsAreTrueAcrossCells`.
