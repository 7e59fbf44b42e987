# Restoring an heir undoes its removal of a cell that still runs

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it shows.** The heir is restored before the retired cell is switched off, and then has that cell as linked. Once it is off, a restarted agent
  refuses the callers that name it. `tso cell remove --force` mends that.
- **Cause.** The retired cell goes on calling its heir, and a restore links every cell that has called the empty store.
- **Why it is open.** The same call comes from a cell that was added again after the backup, and has since been given tenants. If the removal stood,
  that cell would not be asked, and both would serve them. A fix must tell the two apart by the caller's promise. None has been tried.
- **Test.** `TestRestoredHeirAnswersForARetiredCellThatStillCallsIt` is marked for it.
