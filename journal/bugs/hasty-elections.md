# On slow disks, hasty elections kept a failover from ending

Date: 2027-01-05. Found by the outside check.

- **How it showed.** The outside check, on a busy machine, with syncs of 400 ms. After a leader and a primary were
  switched off, the store changed its leader five more times, and every caller waited 13.1 s. Restarts from a blackout
  took up to 11.4 s in the same way. On a quiet machine both take about 6 s.
- **Cause.** Members gave up a silent leader after 200 ms, or 60 ms while a failover waited, whatever an election cost.
  On those disks one cost 1.6 s, and the next brief stall came before the new leader had committed the failover.
  A stall of 200 ms also made the leader's links count as unsteady, which bars it from leading for a second.
- **Fix.** All three timeouts grow by the time of the member's last save, up to 1 s (`patience` in
  `core/store/health.go`).
- **Cost.** A dead or half-broken leader is replaced one sync later.
- **Tests.** `TestLeaderOnSlowDisksOutlastsABriefStallDuringAFailover`; and
  `TestBriefStallsDeposeNoLeaderWhileDisksAreSlow`, whose story missed the 10 s in 22 of 60 runs before.
- **What is left.** In the simulator, with every member stalling for up to 300 ms twice a second, 8 of 400 runs missed
  at first. After later fixes, among them [one for the stalls](stalls-added-up.md), a leader's death missed in none
  of 3,500 runs, and a blackout in one: `TestServiceReturnsThoughSyncsAreSlowAndMembersStallBriefly`, with `-knownbugs`.
  In four slow runs that we traced, elections failed or a new leader was given up, at over a second each. Members that
  wake together campaign at once and split the vote, and one that has just woken refuses a candidate that it has not
  heard lately. Letting the later of two candidates give way changed little in 200 runs, and was dropped.
- **Two more causes,** traced on 2027-01-06. In a restart, members asked for the latest log after a fixed 600 ms, just
  as its holder campaigned. They left Raft to save that log, and so dropped their votes. Now the wait grows with the
  disk's time, and a log that arrives while a vote is being saved is dropped. And a candidate that woke from a stall of
  200 ms was refused as unhealthy, because its call for votes came before its next heartbeat. That limit now grows with
  the disk's time too. Both change only when a message is sent or ignored. On slow disks, a holder that cannot win is
  passed over three syncs later. Tests: `TestRestartOnSlowDisksTakesOneElection` and
  `TestCandidateOnSlowDisksWinsThoughItStallsBriefly`.
- **Still open.** Of 1,200 blackouts, 75 took over 7.5 s before that, and 13 after it. The slowest still took 9.9 s: its
  leader was barred for a second as unsteady just as it opened the era, and so was replaced.
