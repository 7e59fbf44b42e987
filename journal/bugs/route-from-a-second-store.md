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
- **Fix.** None yet. Values that a standby has issued itself are a reason to ask the store. Their reply may name no route.
  A trial of that passed the test and the seed. It was left out, since it adds requests to the store and was not tried under load.
- **Test.** `TestClientWithLargeCallsGivesUpTheRouteOfASecondStore` is expected to fail. It passes with a new client, or
  with calls for one value.
