# A server took an old time from grants

Date: 2027-01-09. Found by the outside check (R260, J22), and by an independent record of real processes (RC11).

- **How it showed.** A primary and two of four members thawed after 5 s, and gave values up to 5 s old. On an overloaded
  machine, two answers after a failover were 55 ms behind.
- **Cause.** A server took the time from any member that gave one, though only the frozen ones did. It also dated a
  grant by when it read it, so one that had waited in the socket set its time back. That reproduces a lag like the
  55 ms, but no record shows that it was the cause then.
- **Fix.** Values wait until a majority has given the time, in grants or in receipts. A slower member's grant counts, so
  one member that lacks the time holds nothing up. Grants set the time back only by more than their round trip explains.
- **A second cause,** which real processes showed once the simulator passed. Their wall clocks stayed behind, so the
  members were split evenly, and gave the slower time until the servers had voted. A member that has been out of touch,
  and finds the clocks in disagreement, now gives no time until that vote, or for 0.5 s.
- **Cost.** If no majority knows the time, tenants pause once for 2 s. It was 1 s, and only if no member knew.
- **Tests.** `TestTimestampsAreNearRealTimeWhenAPrimaryThawsWithHalfOfTheStore`,
  `TestTimestampsAreNearRealTimeThoughThawedClocksStayBehind`, `TestGrantsThatWaitedInTheSocketSetNoTimestampBehind`.

## A whole majority that thaws (R260, RE13)

Date: 2027-01-10. Shown on real processes by the check of clients' records: values were up to 5 s older than their calls.

- **Cause.** A thawed member's readings of the other clocks still looked fresh, and outvoted its own. Its grant path also
  answered before the core had read any clock.
- **Fix.** The one sign of a thaw is that the member's own wall clock has jumped against its monotonic one. The grant path
  reads it for each batch of datagrams, and gives no time if it has jumped. The core then gives none until it has read a
  majority of the clocks anew (`walltime/thaws.go`). Servers already hold values back while no majority gives the time.
- **A first try** counted a clock as soon as it was heard again. Real processes still gave values 2.7 s old. After a jump,
  a reading counts as the old time until it has been taken once more, so the leader stamped raises with that.
- **Cost.** One reading of the clock and one lock for each batch. A member whose wall clock jumps ahead gives no time for two
  exchanges of heartbeats. That happens once, however often the clock goes on to jump.
- **What no design can fix.** Wall clocks that stay behind after a thaw show nothing. They are wrong clocks like any others.
- **Tests.** `TestTimestampsAreNearRealTimeWhenEveryMachineThaws`,
  `TestTimestampsAreNearRealTimeWhenAMajorityAndTheServersThaw`.

## Late grants, and a server that wakes (J22)

- **Cause.** The server allowed for a clock of its own that is 5% fast, so a run of late grants set its time back little by
  little. After a pause, it also kept values that were up to 0.5 s behind.
- **Fix.** It allows for 0.1%, twice the fastest that NTP slews. A request's values are taken again if their round shows that
  they are 25 ms behind. That happens once for each request, or a slow clock could starve it.
- **Cost.** A server whose clock does run fast can be ahead by as much as its round trip to the store. The first calls after a
  pause can take one more round.
- **Tests.** `TestGrantsThatKeepWaitingInTheSocketSetNoTimestampBehind`, `TestServerThatWakesFromAPauseSetsNoTimestampBehind`.
