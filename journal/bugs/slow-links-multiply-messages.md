# Slow links made busy members send each other more, until nothing was committed

Date: 2027-01-10. Found by the episode `members-jitter` of [the outside check](../decisions/outside-check.md) (P340).

- **How it showed.** Each packet between six members took 0 to 500 ms, and a primary died. With the whole cluster and its
  load on three cores, a Go client waited 22 s.
- **Measured.** We counted each member's messages by kind, on three cores that had no idle time. Three valid runs waited
  4.6, 6.1 and 23.2 s, and two starved ones 13.5 and 32.7 s. The first rows are one second each of two runs.

  | all six members | before the jitter | 10 s into it |
  |---|---|---|
  | messages a second | 2,550 | 8,600 and 8,900 |
  | of those, reads and their replies | 800 | 5,200 and 5,400 |
  | reservations and their replies | 80 | 1,400 and 1,700 |
  | hedges of entries | 0 | 30 and 25 |
  | new entries a second | 6 | up to 100, most of them repeated confirmations of seals |
  | CPU that each got | 0.17 of a core | 0.2 |

  The jitter alone allows a distance of 0.95 s. In the bad runs it rose to its limit of 2.75 s. The check's own router was
  short of CPU too, and added 0.1 to 0.5 s each way, once 0.9 s. Sockets overflowed only 17 s after commits had stopped.
  In one profile, a sixth of the members' CPU went to looking through the waiting reads, which each reply sets off.
- **Wrong guess: that hedges of entries grow with the backlog, and choke the links.** They do grow, but to 271 KB a second
  for five links together. No leader reached a link's limit on hedges, and no member gave up a fragmented message.
- **Cause.** The later an answer is, the more messages it costs, and members that have no CPU to spare then answer later still.
  - Each read asks every member, and the latest asks again every 50 ms, whatever the round trip.
  - A server repeats its confirmation of seals every 100 ms, and the leader makes an entry of each repeat.
  - Each entry has its own request for a reservation, though the leader's tick repeats them all.
  - Far members hedge everything, and answer both copies, so one question has four answers. Raft follows each answer to a
    heartbeat with an append, which has two more.
- **In the simulator** jitter alone does no harm: 12 seeds each waited under 1 s. Nor does a limit of 2,500 messages a
  second for each member, in 6 seeds. With both, 7 seeds of 9 were not served in 10 s. The simulator charges the same for
  every message, and reorders a connection's messages where TCP would stall.
- **The fix** has four rules, of which the last three apply only at a distance of over 200 ms. Each row adds one to those above it;
  only the first was measured by itself. In the middle rows the leader still dropped any second confirmation of a server's.

  | rule | not served in 10 s | median of the rest |
  |---|---|---|
  | none | 7 of 9 | |
  | a member asks for its reads at most six times in its distance | 1 of 9 | 6.5 s |
  | the leader drops the repeat of a confirmation that is on its way through the log | 2 of 48 | 4.2 s |
  | a follower answers no heartbeat that is a copy, or has been overtaken | 0 of 18 | 4.6 s |
  | a place that follows others waits for the leader's tick | 0 of 48 | 3.6 s, and 5.1 s at most |

  In those runs near leaders dropped repeated confirmations too. That sent seed 4 of
  `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` another way, to a timestamp that was 1.4 s behind under
  syncs of 1.4 s. That is [an older fault](leader-judged-by-a-past-save.md): without the fix, seeds 45 and 47 of 31 to 130 show it too.
  Near leaders now do as before, and the new scenario still passes under 48 seeds.

- **Why order is safe.** Each rule only drops or delays a message, as the network may. A read still counts only the answers
  to a question that was asked after it arrived.
- **Cost.** A read waits up to a sixth of the distance longer, and a far leader's entry up to one tick. A far member whose
  monotonic clock has frozen asks for no more reads.
- **On real processes,** with the fix, three runs of `members-jitter` on four shared cores waited 2.5, 2.7 and 2.4 s.
- **What stays.** In the simulator, at 2,000 messages a second, 1 seed of 12 is
  still late (2 of 24 since entries are shared), against 6 of 6 before. At 1,500 the members fail without any jitter. Detours still double or triple the members'
  heartbeats. On real processes, the others also ignored a leader that was committing, as they do once
  [its links have looked poor for 3 s](jitter-bars-the-leader.md). That stopped commits for 3 to 5 s at a time.
- **Tests.** `TestFailoverIsInTimeThoughBusyMembersPathsHaveJitter`, and for what stays,
  `TestFailoverIsInTimeThoughMembersWithNoCapacityToSpareHaveJitter`.
