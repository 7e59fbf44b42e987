# A busy agent never recovered from a short cut

Date: 2027-01-09. Found by an independent test of the agent (CL11).

- **How it showed.** An agent served 20,000 calls a second for 40,000 tenants, on 32 connections. After a cut of 3 s it
  served none, for as long as anyone watched.
- **Cause.** Every 20 ms each crowded connection looked up all its calls under the client's one lock, to shed those of
  tenants that were held back. That took 70% of the CPU, and the replies that would have ended the backlog waited behind
  it.
- **Fix.** The client's core sheds a tenant's calls when a reply holds it back, and reviews the waiting tenants once in
  200 ms, however many connections there are (`core/client/crowd.go`). The gap between a connection's searches for
  timeouts grows with its backlog.
- **Cost.** On a full connection a timeout may be answered 5 ms late.
- **Tests.** `TestBusyAgentWorksOffTheBacklogOfAnOutage`, and the episode `busy-agent` of the outside check.
