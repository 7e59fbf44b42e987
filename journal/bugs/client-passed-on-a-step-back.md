# A client passed on a timestamp below one that it had just returned

Date: 2027-01-09. Found by an independent review of the known issues of 0.2.0 (F4).

- **How it showed.** In the tests of R83 and R84, one client got a timestamp and then a lower one, and returned both.
- **Cause.** The client remembered nothing of what it had returned.
- **Fix.** It keeps each tenant's highest returned value. A call notes that mark when it enters the core, and its values
  must be above it. Calls that overlap are not compared. Otherwise the client reports a step back, and asks again after
  250 ms. The marks are apart from the routes, so neither eviction of routes nor a flood of unknown tenants loses one.
- **Not chosen.** The rule in the core. A revoked server's value would count there, though the shell never returns it.
  Servers forward with that core, and the simulator runs it, so it would hide wrong values from the simulator's judge.
  Failing the call at once was not chosen either: programs were told that only their context ends a call that a retry
  could mend.
- **A thief.** One huge value would stop a tenant for good. So a mark from before the latest revocation only reports.
- **The judges.** The Go clients of the rig and of the lab return the value, so their histories are as before. Agents'
  logs are read by `Cluster.CheckAgents`. The outside check reads the logs of both. At first the lab's clients still
  sent such a value through the slower checks, which hid a planted bug in the quick ones. They now skip the rule.
- **Cost.** Two locks and three map operations for each call, and about 50 bytes for each tenant that is remembered.
  After a lost advance, a client that had seen it waits until the advance is repeated.
- **Tests.** Those in `order_test.go`, and `TestAgentAndGoClientWithholdTheTimestampsOfALostAdvance`.
