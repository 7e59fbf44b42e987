# A client kept a second store's route, and was served too slowly

Date: 2027-01-07. Found by a sweep of the simulator, with seed 914512058764644 at 39d580d9.

- **How it showed.** Old disks ran a [second store](../decisions/witnesses.md) for a few seconds, and a client took a route from it.
  Twenty seconds after the servers had left that store, the client still followed the route, and a call for 65,536 values
  missed the 10 s. The tenant did not move.
- **Cause.** The second store's era was later than the real one's, so the client took every true route for a stale one.
  The route's primary parked each request, waiting to catch up with a position that would never come. The real primary
  was a standby on that route, and answered when its turn came, but only for the oldest calls. Only the store can
  contradict a route, and the client asks it once a tenant has waited 5 s. Each answer began that wait again. So the
  tenant got one request's values every second or few, and a backlog of large calls grew. Small calls share a request,
  and are served within the 10 s.
- **It showed again** on 2027-01-08, [after all members went back to snapshots](../decisions/outside-check.md#routes-from-a-lost-history).
  The simulator confirmed the guess made there: the clocks had gone back too, so the new era was numbered below the lost one.
- **Fix.** A client asks the store about a route if a server says that it is behind it, or if a server other than its
  primary issues values of its own. One contradiction resets the position of every route, as it did before. Higher numbers
  for eras would have mended only the second case.
- **Cost.** One datagram a second to the store at most, from each client. The question waits 0.5 to 1.5 s, and is dropped
  if the primary serves the tenant meanwhile, as it does in a failover.
- **Not mended.** A client that has heard of a lost change of members (M106) is refused for its milestone, and must be.
- **Tests.** `TestClientWithLargeCallsGivesUpTheRouteOfASecondStore` and `TestClientGivesUpARouteThatTheStoreHasLost`.
