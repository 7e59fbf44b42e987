# Grants filled a slow port again after an overload

Date: 2027-01-09. Found by an independent review of the tests (J42), which saw that
[two scenarios had been given an easier port](short-queues.md#with-four-members).

- **How it showed.** With all four members' grants in ports of 850 packets a second, 23 to 44% of the calls met a full
  queue of 42 packets, 10 s after an overload. The limit is 25%.
- **Cause.** We had blamed the clients' retries, but a count of the packets showed none: the overload had ended within
  2 s. Five seconds after its last loss, a server went back to the gentle pause between rounds. Its grants then rose
  from 210 to 250 a second, which is all the room that requests leave.
- **Fix.** At a port that takes 1 ms or more for a packet, a long queue brings the steep pause, as a loss does. While
  the pause is at its longest, an early round asks only the members that the last round needed. A majority must grant
  each round as before, and routine rounds still go to all.
- **Cost.** Jitter can look like such a port. With 20 ms of it and 1% loss, p99.9 rose from 51 to 55 ms in the
  simulator, and with 15% loss from 250 to 268 ms. That was measured before the fix had its last form.
- **Tests.** `TestGrantsLeaveRoomInASlowPortAfterAnOverload`. `TestOverloadOfManyQuietClientsEndsWithItsCause` and
  `…EndsWhenALostZoneReturns` have their original port again: three members' grants, and everything else.
- **Still open (P32).** A port that is over 90% busy can overflow by chance. Its server is then taken for one with a bad
  link, and the others cannot carry its groups.

| rule, with all four members' grants in the port | stories over the limit |
|---|---|
| none | 9 of 20 |
| the steep pause lasts while the queue does | 6 of 20 |
| no early round shortly before a routine one | 10 of 20 |
| early rounds ask a bare majority | 2 of 20 |
| **the fix** | 4 of 80 |
| the fix, and no early round shortly before a routine one | 4 of 60 |
| the fix, with the original port | 1 of 80 |
