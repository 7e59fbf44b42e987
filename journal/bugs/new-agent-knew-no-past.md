# A restarted agent knew nothing of cells and clusters that were gone

Date: 2027-01-10. Found by the tests of adoption, cells and clients (AD3, AD4, AD5, CS8, CN7).

- **How it showed.** Running libraries kept the ID of a retired cell, or of a cluster between two restores, and the next
  agent refused them for good. An agent that still listed a retired or replaced cell gave no bounds, called no tenant
  unknown, and created none.
- **Cause.** An agent learned of a cluster's end only by having met both it and its successor.
- **Fix.** A store's word on its neighbors now names the clusters that it has taken over. To leave a dead cell out on
  that word gave wrong answers, and was undone: see [the decision](../decisions/agent-knows-one-cluster.md).
- **Cost.** A caller that names a stranger waits for that word, for 1 s at most. Without it, as while a store is down,
  the refusal is retryable and not `wrong_cluster`.
- **What remains.** A dead cell that an agent still lists holds it up (AD4, AD5). A cluster that no later one has heard
  of, as when one backup is restored twice, is not named.
- **Tests.** Those of `test/cells/restarted_agent_test.go`.
