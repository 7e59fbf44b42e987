# A fix made callers take a living cell for gone

Date: 2027-01-10. Found by the test of this round's fixes to the agent. No release had it.

- **How it showed.** After a cell had paused for a second or two, its tenants got 404 or 410, `max` was an hour too low,
  and a repeated create made a namesake. An agent also answered under the ID of a removed cell that ran on.
- **Cause.** The fix of AD4 and AD5 concluded from silence, addresses and a store's old word that a cell had no tenants.
- **Fix.** It is undone, and a removed cell's ID counts only if that cell has sent tenants here.
  [The decision](../decisions/agent-knows-one-cluster.md) has the four cases.
- **Cost.** AD5, and the caller's half of AD4, are open again.
- **Test.** `TestRemovedCellThatRunsOnIsNeitherGivenUpNorAnsweredFor`.
