# More holes in returns and restores of cells

Date: 2027-01-10. Found by the test of [the last mends](holes-in-a-return.md), on real processes. **Open:** they came too late to be fixed and tested. In each a timestamp goes back.

| find | how it showed | cause, by reading | a possible fix |
|---|---|---|---|
| ZF1 | A cluster that was once restored removes a cell. A later one adds that again, and sends it a tenant. After a return both serve the tenant, for good. | `askAgain` skips removed cells, so `Asked` stays set. With no other cell, `withholdAgain` also releases before `Add` links. | Clear `Asked` everywhere in `StartOver`, and make the added cell `Mentioned` first. A store that is overruled may need the same. |
| ZF2 | The other cell is restored to before it heard of the later cluster. A return's `tso cell add` asks nothing, and a tenant goes back an hour. | A cluster starts over only when a header shows a later generation. | Let the operator say that this is a return, or go by the notes and receipts. |
| ZF3 | A cell that is known only by name is given up with the `--above` that the refusal prints. A tenant goes back by 4 s. | `PrepareRemoval` returns for `cell.ID == 0`, before `awaitUsualLead`. | Wait there too. |
| ZF4 | Three new members hear witnesses, and restart in turn before the fourth starts. A restore with a wrong `none` passes. | `tellMembersOf` waits for a cluster version. | Tell them before the store forms too. |
| ZF5 | A removed cell is added again only to the cell that is then restored. Both serve a tenant. | `doubtRemovals` heeds only a third cell's link. | Let the removed caller's later link count. |

- **Tests,** marked as expected to fail. `TestReturnedClusterAsksACellThatItHadRemoved`, `TestReturnedClusterAsksThoughTheOtherCellHasForgottenTheLaterOne` and
  `TestRestoreAsksARemovedCellThatWasAddedAgainOnlyToIt`. ZF3 and ZF4 have none yet.
