# Running callers do not follow a tenant to a cell at a removed one's addresses

Date: 2027-01-10. Found by the test of this round's fixes to clients. **Open:** it is TL8 in the known issues.

- **How it showed.** The transfer succeeded, and the agent then gave that tenant 503 until it was restarted.
- **Cause,** by reading. The caller's cell is bound to the removed cluster, and a search gives no verdict until every cell answers.
- **A possible fix,** not made. Start that cell over when a believed one names another founder at its addresses.
- **Test,** marked as expected to fail. `TestRunningClientFollowsATenantToACellThatWasBuiltAtARemovedOnesAddresses`.
