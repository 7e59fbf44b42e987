# A dead member and one whose clock crawls or races leave no leader, and timestamps fall behind

Date: 2027-01-07. Found by an independent tester. **Open.**

- **How it shows.** Of three or four members, one is dead. Another's clocks run at a fiftieth of their speed, or 400 times
  too fast. After 16 s, timestamps were 10 to 14 s behind real time. Order was kept. Either fault alone does no harm, and
  nor did a twentieth, or 40 times.
- **Cause,** from reading the code. A member sends heartbeats, and judges their age, by its own clock. So it and the others
  take each other for unreachable, and no leader lasts. Grants go on, but no ceiling rises, so servers
  [serve late values](lag-after-a-cut.md).
- **Left to try.** A member could pace itself by the heartbeats of the others. The rules that refuse stale messages rest on
  that same clock, and order rests on them, so this needs a model first. It has not been tried.
- **Tests.** `TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockCrawls` and
  `TestTimestampsStayNearRealTimeThoughAMemberIsDeadAndAnothersClockRaces`, in `internal/lab/sim`, are expected to fail.
