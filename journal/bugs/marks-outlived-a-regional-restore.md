# Marks outlived a restore into the spare cell

Date: 2027-01-10. Found by the test of this round's fixes to the agent.

- **How it showed.** A restore into another of the agent's cells had sent a tenant back. `Recent` gave the old mark, and
  after a revocation the guard let a value through that was three days back.
- **Cause.** A client noted a restore only when one cell followed it at its own addresses.
- **Fix.** A mark is also from before a restore if another cell has succeeded the one that gave it.
- **Cost.** `Recent` compares the client's cells.
- **Test.** `TestRestoreIntoAnotherCellPutsEarlierMarksInDoubt`.
