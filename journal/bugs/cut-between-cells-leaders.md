# One cut link between two cells' leaders strands tenants in transfer

Date: 2027-01-10. Found by the test of the fixes to cells. **Open:** it is TC1 in the known issues. Worse bugs took the
time.

- **How it showed.** Tenants that had just left got only 503 for all 25 s of the cut, and every creation failed. The
  marked test shows the creations.
- **Cause,** by reading. Only a leader calls another cell, and only a leader answers.
- **A possible fix,** not made. Let followers relay the calls.
- **Test,** marked as expected to fail. `TestCellsWorkTogetherThoughOneLeaderDoesNotReachTheOther`.
