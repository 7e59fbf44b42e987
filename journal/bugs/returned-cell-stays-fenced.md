# A cell that returns to its replaced cluster cannot be linked again

Date: 2027-01-10. Found by the test of cells, and that from other systems' reports (FE4). **Open:** it is CS10 in the
known issues. Worse bugs took the time.

- **How it showed.** After the steps of the guide, transfers hung, creations in the other cell failed, and
  `tso cell add` was refused on both sides.
- **Cause,** by reading. `State.meet` fences the old generation for good.
- **A possible fix,** not made. Let an operator's `tso cell add` lift the fence.
- **Test,** marked as expected to fail. `TestCellThatReturnsToItsReplacedClusterIsLinkedAgain`.
