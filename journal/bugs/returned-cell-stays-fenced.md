# A cell that returns to its replaced cluster cannot be linked again

Date: 2027-01-10. Found by the test of cells, and that from other systems' reports (FE4). It was CS10 in the known issues.

- **How it showed.** After the steps of the guide, transfers hung, creations in the other cell failed, and
  `tso cell add` was refused on both sides.
- **Cause,** by reading. `State.meet` fences the old generation for good.
- **Fix.** `tso cell add` gives the old cluster a generation above the later one's. It hears of that in any header, and starts over, as a store
  does that has given up commands: it withholds its tenants and asks. The others take nothing from it until then. The leader refuses the command while a store
  answers as the later cluster, or turns it away, at that one's addresses.
- **Not chosen.** Only to lift the fence: the old cluster would go on serving the tenants that the later one has sent away. To do it without an operator: old
  machines that start by themselves would shut the live cluster out. To do it at `tso member overrule`: a return may need none.
- **Cost.** One more step in the guide, and both cells must be at version 6. The command is the operator's word: if the later cluster is only down, it is shut out.
- **Tests.** `TestCellThatReturnsToItsReplacedClusterIsLinkedAgain`, `TestReplacedClusterIsNotAddedAgainWhileTheLaterOneRuns`, those of `returns_test.go`, of which one
  is random, and [the model](../../spec/returns.pml).
