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
- **Second cause, open.** While Raft probes a follower, it repeats the missing entries after each answer to a heartbeat. `noteAppend` drops a
  repeat only while the direct link is `Sending`. A link that reconnects is not, nor is one whose messages go by a detour. In one traced run,
  leaders queued 34 MB of large appends, 15 MB of them by detours. The whole list is 4.5 MB for five followers.
- **Tried, and not enough.** [`spaced-repeats.patch`](../../experiments/spaced-repeats.patch) allows one large repeat a second. Leaders then
  queued 3.4 and 3.6 MB in two traced runs, and a part took about 2 s. The creation timed out in three runs of three. In two, timestamps were
  7 and 9 s old, and in one of those tenants waited 10 s. The third had no lag.
- **Likely third cause, open.** At rest the members queue 1,100 small messages a second for one another, of 54 KB in all. With the patch and a
  list on its way, there were about twice as many, and about three times the bytes. With TLS, TCP and acknowledgements, that may be most of
  the link. The bytes on the wire were not measured, nor the messages' kinds. Heartbeats by detours are the first suspect.
- **Tests.** Of the parts: `TestLargeCommandEndsThoughItTakesSevenSecondsToCrossTheLinks`, `TestFailoverPassesALongListOnThinLinks`,
  `TestRaisesAndAFailoverPassALongListOnThinLinks`, `TestLongListTakesEffectWholeThroughTheStoresFailures`,
  `TestCommandTakesItsOwnWholeListOrNone`, and `spec/lists.pml`. Of the repeats, marked as a known bug:
  `TestALargeAppendIsNotQueuedManyTimesWhileItsLinkReconnects`, which passes with the patch. No test here shows the whole stall.
