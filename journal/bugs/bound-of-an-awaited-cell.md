# The bound of a cell whose trust was awaited was dropped, or not checked

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** Under TLS, a restored cell waited for another to trust its new authority, and that one was lost. If the backup was older than the
  link, `tso cell remove --force --above` dropped a true bound, and a tenant went 3,565 s back. If it was not, Unix nanoseconds were taken as the
  bound, and put every tenant in the year 2187.
- **Cause.** The removal of such a cell had its own path, which skipped the checks of a loss. A cell with no ID has no record to take the bound.
- **Fix.** That path makes the same checks. For a cell with no ID, the bound raises the least offset of a cell that is withholding, and any other
  refuses it.
- **Cost.** None. What is left: no bound is demanded for a cell with no ID, and its bound is not passed on to third cells. Nor does a removal say that
  its bound has put every tenant ahead.
- **Tests.** `TestBoundOfALostCellCountsThoughItsTrustIsAwaited` and `TestBoundThatNothingWouldKeepIsRefused`.
