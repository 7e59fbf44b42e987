# A restore put a tenant ahead, and a second one sent it back

Date: 2027-01-10. Found by a reading of the fixes of cells.

- **How it showed.** A restore raised a tenant above a namesake that another cell had deleted, and said nothing. A second restore of that backup was accepted with
  `--advanced-to none`. It raises the tenant to the same past, and so loses all the time that has gone by in between.
- **Cause.** The receipt was written before the other cells had answered.
- **Fix.** The command reads the cluster back once more, adds such tenants to the receipt, and names them. It leaves out offsets that came with a move, which the
  other cell tells again. A removal that ends the wait notes them, now also for a cell that is known only by name.
- **Cost.** One more backup is read in the restore of a cell. If a cell answers only after the command has failed, only the servers' files remember, until the
  command is repeated.
- **Test.** `TestRestoredTenantGoesOnAboveANamesakeThatAnotherCellHasDeleted`.
