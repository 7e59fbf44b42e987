# An agent answered for a removed cell that ran on

Date: 2027-01-10. Found by the test of this round's fixes to the agent (VA8). See [the decision](../decisions/silent-cell-is-lost.md).

- **How it showed.** A caller that named a removed cell got a namesake's value, an hour back, from another cell's agent.
- **Cause.** An agent accepts the IDs of removed cells, so that programs outlive a retirement. Nothing kept such a cell from
  taking new tenants under its ID. [The first fix](live-cell-taken-for-gone.md) left only cells that have sent tenants here.
- **Fix.** Before it is removed, an empty cell that has had a part in a move promises to take no tenant until it is added again. Without that
  promise, or a forced removal while it is silent, nobody answers under its ID. A restore of the cell voids the promise for the others.
- **The same in a running agent.** It believed its store's list of such IDs for life, even after the cell was added again. A call that rests on
  a list of over 10 s now makes it ask again. That call is still answered, since the store may be down.
- **Cost.** A retired cell cannot go on as a cluster of its own.
- **Tests.** `TestRemovedCellThatAnAgentAnswersForTakesNoTenantUntilItIsAddedAgain`, `TestRetiredCellTakesNoTenantUntilItIsAddedAgain` and
  `TestNoCellAnswersForOneThatMayTakeTenants`.
