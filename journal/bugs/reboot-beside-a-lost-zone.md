# With a zone down, a member's reboot costs 2.2 s

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO4 in the known issues. Worse bugs took the
time.

- **How it showed.** Two members of six were down, and a third was away for 12 s. Service returned 2.2 s after its
  start, against 0.6 s after an absence of 3 s.
- **Cause,** by reading. After 10 s without an entry, `Facts.wait` listens for a successor for 2 s.
- **A possible fix,** not made. Waive that if all but one of a majority have kept running. It bears on order, and needs
  a model.
- **Test,** marked as expected to fail. `TestRebootOfAMemberCostsUnderASecondThoughAZoneIsDown`.
