# A lost era with a higher number stopped every failover

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Three members restarted under fast clocks, and then again from an old disk under right ones. When
  the third returned, all were ready, and a dead primary was never replaced.
- **Cause.** The membership of the lost era superseded the real one, so no leader believed that it had the latest.
- **Fix.** A working store ignores a membership of a later era, unless that has a settled change which the store lacks.
  It also forgets one that it heard of earlier. The member that brought it drops it on joining.
- **Cost.** None. A server that ran in the lost era needed [a fix of its own](server-in-a-lost-era.md).
- **Test.** `TestLostEraWithAHigherNumberStopsNoFailover`.
- **Attacked.** An independent check brought the same hang back by two roads. The first fix looked only as the message
  arrived. If the third member returned during the restart, an election or a brief cut, the others believed it for good:
  34 of 120 random timings. And the fix needed the same members, so a removal in the lost era hung the store too. Both
  are mended, and 480 timings pass: `TestLostEraThatReturnsAtABadMomentStopsNoFailover`,
  `TestRemovalInALostEraStopsNoFailover`.
