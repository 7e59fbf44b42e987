# An agent answers for a removed cell that runs on

Date: 2027-01-10. Found by the test of this round's fixes to the agent. **Open** in part: it is VA8 in the known issues.

- **How it showed.** A caller that named a removed cell got a namesake's value, an hour back, from another cell's agent.
- **Cause.** An agent accepts the IDs of removed cells, so that programs outlive a retirement. Nothing keeps such a cell from
  taking new tenants under its ID. [The fix](live-cell-taken-for-gone.md) left only cells that have sent tenants here.
- **A possible fix,** not made. Let a cell that has been emptied and removed take no tenant until it is linked again.
- **Test,** marked as expected to fail. `TestAgentDoesNotAnswerForARemovedCellThatSentTenantsAndRunsOn`.
