# A large command stalls the store on thin links

Date: 2027-01-10. Found by a test of real processes on thin links (NC1), and again by an independent test of the first fix (XS1). **Open.**

- **How it showed.** Six members shared 4 Mbit/s of TCP. Timestamps fell 42 s behind while 100,000 random IDs were created. If the entry took
  over 5 s to cross, each attempt cost an election, and the command might never end.
- **First cause, fixed.** The command was one entry of 900 KB, and no entry overtakes another. From cluster version 6
  [the list goes ahead in parts](../decisions/busy-members.md#lists-in-parts), with other entries between them. That costs six more commits for
  100,000 IDs on quick links, and up to 24 on thin ones. Other commands of operators still wait behind the list, and are told to repeat. The
  delta to each server is still one message.
- **What still shows.** That mends the simulator's cases, where each connection has a rate of its own and never breaks. On real processes the
  creation timed out after 40 s in five runs of five. Timestamps were 7 to 22 s old, and in two runs tenants waited over 10 s, up to 24 s. At
  20 Mbit/s it took 3.4 s, with no lag.
- **Second cause, fixed.** While Raft probes a follower, it repeats the missing entries after each answer to a heartbeat. `noteAppend` drops a
  repeat only while the direct link is `Sending`. A link that reconnects is not, nor is one whose messages go by a detour. In one traced run,
  leaders queued 34 MB of large appends, 15 MB of them by detours. The whole list is 4.5 MB for five followers.
- **Its fix, which is not enough.** A leader makes one large repeat a second, so a large append that is really lost twice costs a second. Leaders then
  queued 3.4 and 3.6 MB in two traced runs, and a part took about 2 s. The creation timed out in three runs of three. In two, timestamps were
  7 and 9 s old, and in one of those tenants waited 10 s. The third had no lag.
  Together with [elections that need no sync](../decisions/slow-disks.md), two more runs of the case (RE10) had no lag and no change of leader, and
  their longest waits were 1.7 and 0.3 s. The creation still timed out in both.
- **Third cause, open.** At rest the members queue 1,100 small messages a second for one another. With a list on its way, the leader alone queued
  about 500: 120 probes, 150 of Raft's heartbeats, 150 small appends, and reads and reservations. Nearly half of Raft's went by a detour, and so
  crossed the link twice, and each is answered. The list got 90 KB a second of the 500. Heartbeats by detours, the first suspect, go by UDP.
  A fix would send fewer of these while every link lags, and take no detour around a link that is only as late as the rest.
- **Tests.** Of the parts: `TestLargeCommandEndsThoughItTakesSevenSecondsToCrossTheLinks`, `TestFailoverPassesALongListOnThinLinks`,
  `TestRaisesAndAFailoverPassALongListOnThinLinks`, `TestLongListTakesEffectWholeThroughTheStoresFailures`,
  `TestCommandTakesItsOwnWholeListOrNone`, and `spec/lists.pml`. Of the repeats:
  `TestALargeAppendIsNotQueuedManyTimesWhileItsLinkReconnects`. Of the third cause, marked as a known bug:
  `TestMembersQueueNoMoreMessagesWhileAllTheirLinksAreLate`. No test here shows the whole stall.
