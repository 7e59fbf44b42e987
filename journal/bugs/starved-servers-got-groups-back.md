# Servers that were short of CPU kept getting groups back

Date: 2027-01-09. Found by runs at the peak on shared VMs, and repeated on one machine by an independent test (P285).

- **How it showed.** Two servers of six had a third of the others' CPU. At 28,000 calls a second the longest call took
  13.9 to 19.8 s, in four runs. With those two dead it took 6.1 s.
- **Cause.** There were five. A failover prefers a server with room, so each starved server inherited the other's
  groups. A first failure taught the balancer nothing, and a later one cut the server's share by only a quarter. Long
  queues at most servers wiped out what it had learned. Two slow servers hid each other from the comparison of queues.
  And a server's handicap ignored the load that it passed on, so it got more than its capacity.
- **Fix.** The leader lists a flapping minority as degraded, so they are chosen last as successors, at any cluster
  version. A failure behind a long queue halves the capacity, which then outlasts a fleet's overload and grows only
  while the server is healthy. A server with a queue that the failure detector finds degraded is swamped. See
  `core/placement/capacity.go`.
- **Cost.** A busy server that fails once behind a queue gets its whole share back only after three minutes. A new
  leader of the store must learn the capacities again.
- **Tests.** `TestServerThatKeepsFailingInheritsNoGroupsThoughTheOthersAreFull`,
  `TestSeveralStarvedServersAreGivenNoMoreThanTheyCanCarry` and
  `TestServerThatFailedUnderItsLoadDoesNotGetItBackInAnOverloadedFleet`.
- **Still open.** Four later runs on a very busy machine waited 5.0 and 7.0 s before
  [the changes for half load](overload-at-half-load.md), and 14.0 and 8.4 s after them. That is too few to tell whether
  those changes cost anything here. In the late run a healthy server was left with half the others' load for 70 s, most
  likely because one bad moment had lowered its capacity.
- **A test of what is open.** Queues at most servers still wipe out the capacity of a server that has not failed, which
  then gets an even share: `TestStarvedServerGetsNoGroupsBackAtFullLoad` is expected to fail. It shows that cause, and not
  the waits. In 15 simulated runs with three starved servers of nine, no call took over 6.3 s.
