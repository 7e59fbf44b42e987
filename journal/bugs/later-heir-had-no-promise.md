# A retired cell reopened while a later heir answered under its ID

Date: 2027-01-10. Found by the tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A cell was linked after the retirement, and got one of the tenants. The first heir added the retired cell again. Both made a tenant
  of one ID, and the later heir's agent gave its own under the retired cell's ID, an hour back.
- **Cause.** The later heir took the promise from a header, and the retired cell knew nothing of that.
- **Fix.** A retired cell extends its promise to every cell that it first hears of. The header that would reopen it lists those. The other way, to have
  the later heir stop when it hears of the add, fails while that heir is cut off.
- **Cost.** Each such cell must add the retired one, as the guide asks anyway.
- **Test.** `TestRetiredCellAwaitsAnHeirThatWasLinkedLater`, and the rule `binds_later_heirs` in [the model](../../spec/losses.pml).
