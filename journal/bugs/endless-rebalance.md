# The balancer handed groups to and fro for ever

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In the planner, 14 of 3,000 random histories with steady loads never came to rest. `tso rebalance`
  would time out, and the routine balancer would make two handovers a second.
- **Cause.** A round's later passes gave a heavy group to a server from which the next round's first pass took one.
- **Fix.** The later passes make no such move.
- **Cost.** A rare load stays a little less even.
- **Test.** `TestBalancerComesToRest`, `TestRebalanceEndsInAnyCluster`.
