# With a zone down, a member's reboot costs 2.2 s

Date: 2027-01-10. Found by the test of servers and members. It is CO4 in the known issues, and **a limit:** the guard stays.

- **How it showed.** Two members of six were down, and a third was away for 12 s. Service returned 2.2 s after its
  start, against 0.6 s after an absence of 3 s.
- **Cause.** After 10 s without an entry, `Facts.wait` listens for a successor for 2 s.
- **A fix that was wrong, and is undone.** It waived that if all but one of a majority had kept running, since they had been listening all
  along. The test of the fixes to the store (ZB2) then sent timestamps back by 5 s, in 7 runs of 7. A site lost its uplink and half of its members,
  and was restored elsewhere. The members started, and the uplink returned 1.4 s later. Members that run and have not halted have been out of the
  successor's reach, so their listening shows nothing. `spec/successor.pml` missed it, since it promises nothing of a start out of reach.
- **Left to try.** Skip the wait while the outage is shorter than a restore's own wait. That would gain only absences of 10 to 15 s.
- **Cost.** None, since no fix is in this build.
- **Tests.** `TestRebootOfAMemberCostsUnderASecondThoughAZoneIsDown` is expected to fail.
  `TestReplacedStoreListensThoughHalfOfItsMembersKeptRunning` fails with the wrong fix.
