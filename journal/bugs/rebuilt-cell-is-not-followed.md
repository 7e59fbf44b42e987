# Running callers do not follow a tenant to a cell at a removed one's addresses

Date: 2027-01-10. Found by the test of this round's fixes to clients. It was TL8 in the known issues.

- **How it showed.** The transfer succeeded, and the agent then gave that tenant 503 until it was restarted.
- **Cause,** by reading. The caller's cell is bound to the removed cluster, and a search gives no verdict until every cell answers.
- **Fix.** The client starts that cell over, as after a restore, on two words. A member answers there as a stranger. And another of its cells is linked to that stranger
  at all the configured addresses, and has taken the old cell over or knows no other address of it.
- **Why that is not [the rule that was undone](../decisions/agent-knows-one-cluster.md#cells-that-are-gone-built-and-undone).** Silence counts for nothing here, and the
  client ends with the cells that a restart would give it.
- **Cost.** While a stranger answers at one cell's addresses, the others get a question a second. Callers of 0.4.0 still need a restart.
- **Test.** `TestRunningClientFollowsATenantToACellThatWasBuiltAtARemovedOnesAddresses`.
