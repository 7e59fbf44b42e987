# Restoring an heir undoes its removal of a cell that still runs

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it shows.** The heir is restored before the retired cell is switched off, and then has that cell as linked. Once it is off, a restarted agent
  refuses the callers that name it. `tso cell remove --force` mends that.
- **Cause.** The retired cell goes on calling its heir, and a restore links every cell that has called the empty store.
- **Fix.** The same call comes from a cell that was added again after the backup, and has since been given tenants. So a header now dates its promise, where it had a
  bit. The removal stands only if that is the promise of the backup. One that merely is retired may have had tenants between two retirements, and is asked.
- **Cost.** A field in a cell's record. A cell that has promised nothing, as below version 6, is still linked again.
- **Tests.** `TestRestoredHeirAnswersForARetiredCellThatStillCallsIt`, `TestRestoredHeirAsksACellThatWasAddedAgainSinceItsBackup`, and the rule `same_promise` in
  [the model](../../spec/losses.pml).
