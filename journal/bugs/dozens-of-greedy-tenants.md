# Dozens of greedy tenants left their neighbours nothing

Date: 2027-01-10. Known as J32, from [the design of shares](../decisions/fairness.md). **Open** in part.

- **How it showed.** Beside 58 greedy tenants, just after a restart of the store, a quiet one waited over 100 ms.
- **Cause.** Each took a quarter of what was left of the budget, or most of the room below the ceiling.
- **Fix.** The last 64th of either is divided by the number of tenants that ask. The neighbour then waits under 2 ms.
- **Tried.** A fixed share of a 128th of that part. It refused one large call beside a single greedy tenant.
- **Cost.** Where five or more tenants ask, a busy one may wait for a ceiling while a 64th of the reserve is left.
- **What remains.** Several hundred still take nearly all. One key for over 8,000 tenants still fills a server's room for
  waiting requests, since a server shares that by tenant, and not by caller.
- **Tests.** `TestDozensOfGreedyTenantsDelayNoNeighbour` and `TestDozensOfGreedyTenantsLeaveAQuietOneItsValues`.
  `TestHundredsOfGreedyTenantsLeaveAQuietOneItsValues` is expected to fail.
