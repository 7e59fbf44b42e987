# A cell that has left keeps a retired one closed

Date: 2027-01-10. Found by the third test of the removal of cells. What is left of it is XE1 in the known issues.

- **How it showed.** A retired cell stayed on. Another was linked to its heir, left again and was switched off. Once the retired cell was added again, it refused every tenant.
- **Cause,** by reading. `meetOther` extends the promise to every cell that it hears of, and only that cell's own header ends it.
- **Fix.** The promise ends once its heir is lost, and another cell has removed that too. The refusal says so. The second cell's word is needed since an heir of
  another authority looks lost as soon as it has removed this one.
- **Not chosen.** To end it at a plain removal, or on another cell's word alone. An heir that was empty when it was removed keeps its claim, and may be added and
  filled again. It could give the claim up when it is asked to retire, but a cell that tidies up would then strand the callers of an empty heir, and a restore would
  bring the claim back.
- **Cost.** An heir that has left is removed from the retired cell with `--force`, like any cell that is off.
- **Tests.** `TestRetiredCellReopensThoughALaterHeirHasLeft`, `TestRetiredCellStaysClosedToAnHeirThatOnlyItHasGivenUp`, and the rule `lost_heir_has_witness` in
  [the model](../../spec/losses.pml). `TestRetiredCellReopensOnceAnHeirThatRunsOnIsRemoved` is marked for the plain removal.
