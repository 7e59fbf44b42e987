# Servers stayed overloaded beside servers with room, after a lost zone had returned

Date: 2027-01-06. Found by a sweep of seeds.

- **How it showed.** `TestOverloadAfterALostZoneIsBorneAndEndsWithItsCause` failed under about a third of all values of
  `-sim.seed`. Fifteen seconds after the zone's return, four servers of nine still had queues of 70 ms and 40 groups
  each. The zone's servers had no queue, and 25 groups each.
- **Cause.** Callers that wait ask less, so an overloaded server reports less than its groups want. By the reports, all
  servers were within the balancer's tolerance. [A queue counted](slow-server-kept-its-share.md) only if three
  servers in four had none. And when it did count, the server's capacity was taken from its groups' averages, which lag
  a rise in load. That took far too much from it, and overloaded the others.
- **Fix.** A server whose queue stands, and is far longer than some other server's, counts as a tenth heavier. While
  there is one, balancing begins at a gap of 15% between two servers, and not from the mean. A capacity is taken from
  the server's latest reports, if they are higher (`core/placement`).
- **Cost.** If a zone's link to the store is so uneven that it looks like a queue, its servers may get a tenth less.
- **Tests.** `TestServersWithQueuesGiveWayToServersWithNone`,
  `TestServerThatIsSwampedByARiseInLoadKeepsWhatItCanCarry`, and the scenario, which passes under seeds 1 to 16.
