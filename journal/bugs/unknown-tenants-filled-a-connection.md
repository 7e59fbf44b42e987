# Unknown tenants filled an agent's connection, and held up other connections

Date: 2027-01-09. Found by an independent test of the agent (BL3, BL4).

- **How it showed.** 10,000 tenants were deleted while their callers went on, and 80% of a neighbour's calls failed. At
  25 ms from the cluster, 16 connections with 500 calls each for unknown tenants made others' first calls take over 10 s.
- **Cause.** Each such call waits for the store, which answers only so many. They took all of their connection's places,
  since none was held back. And they went to the back of the queue only if their own connection had 512 calls waiting.
- **Fix.** While over 100 tenants a second prove unknown, a call without a route gets none of the last eighth of the
  places. Tenants without a route take turns in five classes, by their connection's backlog.
- **Not chosen.** Keeping that eighth from them always. A new agent would refuse part of a healthy burst of first calls.
- **Cost.** During such a flood, a real tenant's first call on the full connection can be refused as `unavailable` (J28).
- **A regression of that fix** (BL4). Callers by HTTP and gRPC counted as one connection. So under a flood on 2,000 HTTP
  connections, 10 first calls of 20 were refused. The agent now counts each connection's calls, and refuses no quiet
  one's for a flood: `TestFloodOfUnknownTenantsGetsNoQuietConnectionsFirstCallRefused`. All 20 are served, in 1.9 s.
- **What did not help.** Separate turns for tenants that a server had already failed to find. The wait stayed 1.9 s.
- **A hole in that fix,** found by an independent test (XR4). Once 65,536 calls waited in the agent, every call went into
  the last class. A frame's class now always follows its own connection:
  `TestFloodThatFillsAnAgentHoldsUpNoQuietConnectionsFirstCall`.
- **Tests.** `TestFloodOfUnknownTenantsLeavesTheLastPlacesToTenantsThatAreServed` and
  `TestFloodOnManyConnectionsHoldsUpNoQuietConnectionsFirstCall`.
