# On slow disks, hasty elections kept a failover from ending

Date: 2027-01-05

- **How it showed.** The outside check, on a busy machine, with syncs of 400 ms. After a leader and a primary were
  switched off, the store changed its leader five more times, and every caller waited 13.1 s. Restarts from a blackout
  took up to 11.4 s in the same way. On a quiet machine both take about 6 s.
- **Cause.** Members gave up a silent leader after 200 ms, or 60 ms while a failover waited, whatever an election cost.
  On those disks one cost 1.6 s, and the next brief stall came before the new leader had committed the failover.
- **Fix.** Both timeouts grow by the time of the member's last save, up to 1 s (`leaderTimeout` in `core/store/raft.go`).
- **Cost.** A dead leader is replaced one sync later.
- **Test.** `TestLeaderOnSlowDisksOutlastsABriefStallDuringAFailover`.
- **What is left.** In the simulator, with every member stalling for up to 300 ms twice a second, misses fell from 4 of
  120 runs to 1. A stall of over 200 ms still costs an election, because it makes the leader's links count as unsteady
  for a second. `TestServiceReturnsThoughSyncsAreSlowAndMembersStallBriefly` shows that, with `-knownbugs`. On real
  processes the load varied too much between runs to show a gain.
