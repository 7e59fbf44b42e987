# First calls for a dead cell's tenants held up a healthy cell's

Date: 2027-01-10. Found by the second test of clients.

- **How it showed.** With 3,000 calls a second for a dead cell's 30,000 tenants on one stream, a healthy cell's tenants
  waited up to 8.6 s.
- **Cause.** Each tenant that had no home counted 250 ms of silence for itself before it gave up one of the agent's last
  places.
- **Fix.** It gives the place up once every other cell has said that it lacks the tenant, if the remaining cells have
  long been silent.
- **Cost.** None.
- **Tests.** `TestFirstCallsForASilentCellGiveUpAnAgentsLastPlacesAtOnce`.
