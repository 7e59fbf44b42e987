# Jitter deposed a leader that was committing

Date: 2027-01-09. Found by repeated runs of DL1's test, which CI had left out.

- **How it showed.** With up to 500 ms of jitter between members, timestamps were 2.7 to 4 s behind, in 4 runs of 18.
- **Cause.** Reordered segments stall each connection now and then, so each member looked unhealthy in turn. When that
  was the leader, the others ignored it, though it was committing. The election took 3 s, since a vote stalled on a link
  that had looked well.
- **Fix.** Members whose distance is over 200 ms always hedge, and follow a leader that commits and has a quick disk.
  Either rule alone fails the scenario.
  With the second rule, 36 runs of 36 passed on real processes, 12 of them with the first too.
- **Why order is safe.** Both rules only deliver messages that Raft could have received anyway.
- **Cost.** Such members send Raft's small messages twice. They bear a leader with poor links for 3 s.
- **What failed.** At first they bore it until it stalled. An independent test then saw failovers take 12 to 18 s under a
  leader that lost half of its packets (YD4). So the patience is brief, and ends when a failover waits. The runs above
  were made before that. Afterwards 48 of 48 passed.
- **Tests.** `TestFarMembersKeepALeaderThatCommitsThoughItsConnectionsStall`, and
  `TestStoreKeepsItsLeaderThoughItsMembersPathsHaveJitter`, which CI now runs.
