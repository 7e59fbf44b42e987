# An original's later entry cast no doubt on old copies until it was applied

Date: 2027-01-09. Found by an independent search for wrong answers in 0.3.0.

- **How it showed.** Two members and the server were copied. A third member saved one more entry and died, and a tenant
  was advanced. The copies then restarted unasked beside the third, and the tenant went back an hour, in 3 runs of 3.
- **Cause.** Only applied entries counted against copies, and an idle store's last entry looks uncommitted for a second.
  A sibling: a copy from before `tso init` did not count as a copy at all, whatever the other logs held.
- **Fix.** An original's last saved entry counts, unless it is of the restart under way. A copy without groups counts as
  a copy once any member has groups.
- **Cost.** A true move waits for an operator if it needs two copies, and a member that was not moved has saved an entry
  after them. The guide said so already.
- **Not taken.** To count a copy's unapplied entry too. Members that are stopped one after another leave just such
  entries, so most true moves would wait. Copies that differ only by those look like such a move (R5).
- **Tests.** `TestOriginalsUnappliedEntryCastsDoubtOnCopies`, `TestCopiesFromBeforeTheFirstTenantUndoNoAdvance`, and the
  rule `saved_entry` in `spec/copies.pml`.
