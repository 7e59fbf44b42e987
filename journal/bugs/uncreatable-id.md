# After both cells were restored, a deleted ID could be created in neither

Date: 2027-01-10.

- **Found by** the test of cells.
- **How it showed.** The cell that had deleted the tenant said that it had moved to that very cell.
- **Cause.** It compared the other's number of the move, which its own restore had raised, with its own, which was not.
- **Fix.** It compares the number that it gives to others. That costs nothing.
- **Test.** `TestTenantThatHasMovedIsCreatedAgainAfterBothCellsAreRestored`.
