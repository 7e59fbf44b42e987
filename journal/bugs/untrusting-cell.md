# A restore did not wait for a cell that had yet to trust it

Date: 2027-01-10.

- **Found by** the second test of the operator's tools.
- **How it showed.** The operator added the other cell before the restore, as the guide says, under a new authority. Both cells served a tenant, an hour apart.
- **Cause.** A cell that has never answered is only an authority, and the withholding looked at cells.
- **Fix.** From version 6 it waits for those too, until they answer or are removed by force.
- **Cost.** A link that was never completed holds up a restore.
- **Test.** `TestRestoreWaitsForACellThatDoesNotTrustItYet`.
