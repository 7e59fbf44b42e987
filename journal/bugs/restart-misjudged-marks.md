# A restart misjudged its witnesses' marks

Date: 2027-01-09. Found by an independent test of the store, at e7d5cee1 (ST7, ST8).

- **How it showed.** Whenever a halted store's members started again, it answered for up to 90 ms, and denied a
  confirmed tenant. And a store whose old disks ended with the last command waited for an operator.
- **Cause.** A restart compared a mark by its term, unless the process already knew of a loss. And it looked for the
  mark's command only up to the saved commit index.
- **Fix.** A restart always compares histories, and by the catalog that the member's whole log leads to.
- **Cost.** One copy of the catalog, while a mark names a command that the member has not applied.
- **Test.** `TestHaltedStoreStaysHaltedWhenItsMembersStartAgain`, `TestOldDisksThatEndWithTheLastCommandNeedNoOperator`.
