# The bound of a cell whose trust was awaited was dropped, or not checked

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** Under TLS, a restored cell waited for another to trust its new authority, and that one was lost. If the backup was older than the
  link, `tso cell remove --force --above` dropped a true bound, and a tenant went 3,565 s back. If it was not, Unix nanoseconds were taken as the
  bound, and put every tenant in the year 2187.
- **Cause.** The removal of such a cell had its own path, which skipped the checks of a loss. A cell with no ID has no record to take the bound.
- **Fix.** That path makes the same checks. For a cell with no ID, the bound raises the least offset of a cell that is withholding.
- **Two more,** which were read first and then shown with real catalogs. No bound was demanded for such a cell, since nobody had tried to ask it. And the
  least offset stood for the bound only as of the restore, so an hour later a third cell created an ID too low.
- **Their fix.** A restored cell demands the bound. It goes into `State.Forgotten`, which every header, answer and backup has. That deletes the refusal
  of a bound that nothing would keep.
- **Cost.** A restored cell needs `--above` to give up a link that was never completed. `--above` with `--force` at a create does not overrule that bound.
- **Tests.** `TestBoundOfALostCellCountsThoughItsTrustIsAwaited`, `TestRestoreGivesUpACellThatItKnowsOnlyByNameOnlyWithABound` and
  `TestBoundOfACellThatHasNeverAnsweredIsKept`.
