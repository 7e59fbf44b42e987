# A failover was late while starved members moved groups

Date: 2027-01-05. Found by the outside check.

- **How it showed.** In [the outside check](../decisions/outside-check.md), on a machine with seven times the work that it had cores
  for, a server with 120 primaries died. Its failover began after 8.2 s, where 3 s is due, and calls waited up to 15.5 s.
  The balancer was handing over 64 groups a round meanwhile.
- **Cause.** A member counts a server's silence only while it hears some other server that
  is ready, and that time had to be unbroken. A member that stalled for 300 ms began its count afresh. By reading, so
  did one whose servers were all a second behind with the balancer's changes.
- **Fix.** The member adds up the time in which it hears a ready server (`witness` in `core/store/health.go`). And the
  balancer plans no round while a primary has been silent for between 0.5 and 10 s.
- **Cost.** A primary that only the leader cannot hear holds the balancer up for 10 s.
- **Tests.** `TestFailoverIsInTimeThoughStarvedMembersKeepMovingGroups` missed the 10 s under 2 seeds of 12, and now
  takes 4.0 to 5.2 s. `TestBalancerWaitsForAFailover`.
- **What stays.** The transit of large changes can excuse a dead server's silence for up to 5 s, if they follow one
  another with no gap. A round of the balancer takes a few milliseconds of transit.
