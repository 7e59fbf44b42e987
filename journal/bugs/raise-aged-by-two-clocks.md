# A raise seemed a minute old, so a new server made its callers wait 3 s

Date: 2027-01-10. Found by seed 491, once other changes had moved the seeds.

- **How it showed.** The store restarted with an empty disk, slow syncs and two clocks of four a minute ahead, which took 5.8 s.
  One group then stayed unserved for 3 s more, and a client missed the 10 s.
- **Cause.** Its server took the time from members that were ahead, while the leader stamped entries by the right time. So no raise
  could lift the ceiling to the server's time. A server stops waiting in that case, if the raise is fresh. But the member that
  answers works out the raise's age from its own wall clock and the leader's stamp, and so called each a minute old.
- **Fix.** No raise is older than its server's registration, which the server times itself. The seed's longest wait is now 7.0 s.
- **The rest (KN24).** A server that had registered over a second ago still waited its 3 s. From cluster version 6, a raise says
  when its server sent it, and the answer gives that back. The age is then by one clock. It costs 10 bytes in each raise.
  To have the leader answer too would need no new field, but the leader may not reach the server.
- **Tests.** `TestNewServerThatIsAheadOfTheLeaderDoesNotWaitForHigherCeilings`,
  `TestOlderServerThatIsAheadOfTheLeaderDoesNotWaitForHigherCeilings`.
