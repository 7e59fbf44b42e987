# An overruled loss undid one half of a transfer

Date: 2027-01-10.

- **Found by** the second test of the core.
- **How it showed.** A cell's members went back to copies, and the operator accepted the loss as the guide says. A tenant was then in both cells, or in none.
- **Cause.** Only a restore asked the other cells what had moved.
- **Fix.** From version 6, a restart that gives up commands begins a generation, and withholds the tenants until every cell has answered.
- **Cost.** Such a cell serves nobody while another is down, and the commands on tenants that were under way fail.
- **Tests.** `TestCellThatGivesUpCommandsAsLostKeepsEachTenantInOneCell`, and [doubts.pml](../../spec/doubts.pml).
