# Members that were short of CPU kept no leader

Date: 2027-01-10. Found by chaos runs on starved hosts (KN10), and by the outside check (P340).

- **How it showed.** In the simulator, six members that could each handle 900 messages a second committed nothing for 12 to 16 s of 20. An idle
  leader needs about that many.
- **Cause.** Once the leader's queue made its links look late, every heartbeat also went by every detour. Detours rose from none to 1,000 a second,
  beside 600 heartbeats, and the leader's repeated reservations grew fivefold. Members that only stalled also timed their leader as if they did not.
- **Fix.** Four rules. The first three apply only once the round trip to a majority is over 100 ms. The table has the longest time without a commit
  in 20 s, over four seeds, with each rule by itself.

  | rule | 750 messages a second | 900 |
  |---|---|---|
  | none | 16 to 18 s | 12 to 16 s |
  | a leader ticks six times in its distance, and not twenty | 13 to 16 s | 4 to 11 s |
  | a heartbeat tries every detour only twice in the distance | 7 to 14 s | 2 to 5 s |
  | heartbeats slow down with the distance, to one in 150 ms | 2 to 10 s | 1.5 to 2 s |
  | a silence is borne for as long as most members have stalled | no change | no change |
  | all four | 1.4 to 1.7 s | 0.8 to 1 s |

  The last rule is for stalls. With members that ran for 3 ms between random pauses of 60 ms, it cut the elections in 25 runs from 18 to 4, and
  with pauses of 300 ms from 29 to 5. With all four, P340's scenario passes under 50 seeds of 50; it had failed 2 of 15.
- **Not taken.** Holding back the heartbeats that have news gained nothing more, and would delay dismissals.
- **Cost.** A far leader's entry may wait a sixth of the distance for a tick, where it waited a twentieth. While most members stall, a dead leader
  is borne up to 250 ms longer. Nothing changes while a majority is near and does not stall.
- **What stays.** A leader that is the only one behind is still replaced every few seconds, while commits go on. At 600 messages a second
  commits still stopped for up to 8 s, and at 500 for 14 s. With pauses of 300 ms, 4 runs of 25 had no commit for over 8 s, against 9 before.
- **Tests.** `TestFailoverIsInTimeThoughMembersCannotKeepUpWithTheirHeartbeats`, `TestFailoverIsInTimeThoughMembersWithNoCapacityToSpareHaveJitter`
  and `TestStoreIsStarvedOnlyAsFarAsAMajorityStalls`.
