# A cell that was only known by hearsay was removed unasked

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A third cell was linked only to the heir, and removed the emptied cell while that ran. When the tenants later came to the third,
  its agents refused every caller that named the first. It took no fault, and no release had it.
- **Cause.** A plain removal asked only a linked cell, so it recorded that the other had not promised.
- **Fix.** It asks any cell that has not been removed yet.
- **Cost.** Such a cell, too, needs `--force` if it is silent or has tenants. If it has its own authority, it must be added first.
- **Test.** `TestNewAgentServesTheCallersOfACellThatItsOwnHadOnlyHeardOf`.
