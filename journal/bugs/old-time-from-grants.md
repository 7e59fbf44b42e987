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
- **What is left.** A whole majority that thaws gives the old time until its members have read their clocks and heard
  each other.
- **J22 stays open.** The server allows for a clock of its own that is 5% fast, so a run of late grants still sets its
  time back, little by little. After 2 s of grants that each wait 80 ms, it is 80 ms behind.
  `TestGrantsThatKeepWaitingInTheSocketSetNoTimestampBehind` is expected to fail.
- **Tests.** `TestTimestampsAreNearRealTimeWhenAPrimaryThawsWithHalfOfTheStore`,
  `TestTimestampsAreNearRealTimeThoughThawedClocksStayBehind`, `TestGrantsThatWaitedInTheSocketSetNoTimestampBehind`.
