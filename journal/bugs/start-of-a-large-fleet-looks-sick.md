# Servers were dismissed for stalls in the start of a large fleet

Date: 2027-01-10. Found by a run of 1,000 real servers, ten to a machine.

- **How it showed.** A restart of everything brought 70 to 200 dismissals in 4 s, most for stalls of servers that had just
  registered. Their machines were 85% busy with starts and handshakes. The worst call took 10.5 s.
- **Cause.** The medians are of the few servers that are awake, and a start reaches some machines before others.
- **Fix.** While most live servers of a large fleet have registered in the last 3 s, it counts as strained. A server that falls sick then
  has 3 s to recover. This has been run only in the simulator.
- **Cost.** A server that is truly sick keeps its groups for some seconds longer after such a start.
- **Test.** `TestStallsOfSomeServersAsALargeFleetStartsCostNoFailover`.
