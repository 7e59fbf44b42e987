# A cell was closed for good by a promise that nobody could end

Date: 2027-01-10. Found by the second tester of [the rules for lost and retired cells](../decisions/silent-cell-is-lost.md), with real processes.

- **How it showed.** A cell with no move removed the others and left, as the guide allows. One of those was empty just then, and took no tenant ever
  after. And a retired cell stayed closed, however often a cell of 0.4.0 that was linked later added it. Neither took a fault, and no release had them.
- **Cause.** An empty cell promised whoever removed it. And only the time of a later add ended a promise, which no cell below version 6 sends.
- **Fix.** A cell that has had no part in a move only asks whether the other would promise. From a cell below version 6, a link is enough.
- **Not chosen.** To ask for no promise only when no other cell is linked: the order of the leaver's removals would then matter. To end a promise when
  its heir is removed by force: that brings back [the wrong answer](removed-cell-is-answered-for.md) with just two cells.
- **Cost.** That wrong answer has one more case. A cell that removes another before its own first move, and later gets that one's tenants, answers
  for it without a promise. The removed cell can take tenants only if its true heirs have not removed it, or have added it again.
  `TestNoCellAnswersForOneThatItRemovedBeforeItsOwnFirstMove` is marked for it. [The model](../../spec/losses.pml) has neither exception.
- **Tests.** `TestCellThatLeavesWithoutAMoveClosesNoOther` and `TestRetiredCellReopensThoughALaterHeirIsAtVersion5`.
