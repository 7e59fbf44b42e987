# A failover is late while starved members move groups (open)

Date: 2027-01-05

- **How it shows.** In [the outside check](outside-check.md), on a machine with seven times the work that it had cores
  for, a server with 120 primaries died. Its failover began after 8.2 s, where 3 s is due, and calls waited up to 15.5 s.
- **Cause,** by reading, and not traced. The balancer was handing over 64 groups a round between servers that were only
  slow. The transit of each change excuses a server's silence, and so does each stall of the member that judges it
  (`silentAt` in `core/store/health.go`).
- **To try.** Plan no routine round of the balancer while a live server is falling silent, or is being revoked. Excuse
  only the transit of changes that were sent before the silence began.
- **Test.** `TestFailoverIsInTimeThoughStarvedMembersKeepMovingGroups`, with `-knownbugs`. It acts out those conditions
  in the simulator, and misses the 10 s under 2 seeds of 12.
