# A dead member and one whose clock crawled or raced left no leader, and timestamps fell behind

Date: 2027-01-07. Found by an independent tester. Fixed on 2027-01-08.

- **How it showed.** Of four members, one was dead. Another's monotonic clock ran at a fiftieth of its speed, or 400
  times too fast. After 16 s, timestamps were 10 to 14 s behind real time. Order was kept.
- **Cause.** A member sent heartbeats, and gave up a leader, by its own clock alone. So it and the others took each other
  for unreachable, and no leader lasted. Grants went on, but no ceiling rose, so servers
  [served late values](lag-after-a-cut.md).
- **Fix.** Both timers also run by the clocks in the others' heartbeats (`core/store/pace.go`, `spec/pace.pml`). Sending
  a heartbeat that is overdue by any member's clock ended the lag at rates from a thousandth to 1,000 times, in 19 of 21
  simulated cases. In the other two the dead member had led, and the slow one refused its vote until its own timeout.
  Giving up a leader by the clocks of the rest of a majority mended those.
- **A third timer,** which that fix missed. If the dead leader's last entry had reached only the slow member, no other
  could win its vote, and its own turn to campaign came by its own clock. Timestamps fell behind at a fiftieth of the
  rate, and not at a tenth. The turn now comes by the others' clocks too.
- **A wrong guess.** We had thought that the fix must change which heartbeats count as fresh, on which a restart's
  bound on the time rests. It need not. Once its heartbeats are answered, a racing member sees the others as merely
  far away, and it already allows for distance.
- **Not built.** A member could steer its whole clock by the majority's rate. That would also keep failovers quick: with
  one member dead and another's clock at a tenth, one takes ten times as long. But every reading that passes between the
  core and the grant path would need converting, and members that steer by each other can lock in a wrong rate. The
  10 s are promised only for clocks within 4%.
- **Cost.** None while clocks are sound, since a member's own timer fires first. A racing member draws one heartbeat from
  each of the others for every three of its own.
- **What is left,** by reading. A clock so fast that a round trip seems to take over 3 s makes its member count as
  dead, as such a path would. With two of four dead the store cannot save.
- **Tests.** In `internal/lab/sim`: `TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockCrawls`,
  `TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockRaces`,
  `TestTimestampsStayNearRealTimeThoughADeadLeadersLastEntryReachedOnlyAClockThatCrawls`,
  `TestTimestampsStayNearRealTimeThoughTheLeaderDiesAndAnothersClockCrawls` and
  `TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndTheLeadersClockCrawls`.
