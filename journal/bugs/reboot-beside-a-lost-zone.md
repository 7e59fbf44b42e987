# With a zone down, a member's reboot cost 2.2 s

Date: 2027-01-10. Found by the test of servers and members (CO4).

- **How it showed.** Two members of six were down, and a third was away for 12 s. Service returned 2.2 s after its
  start, against 0.6 s after an absence of 3 s.
- **Cause.** After 10 s without an entry, `Facts.wait` listened for a successor for 2 s.
- **Fix.** It does not if all but one of a majority have kept running, and hear each other.
- **Why that is safe.** The wait is for a cluster that regains power, all of whose members have only just begun to listen. These
  have listened all along, and keep what they have heard. In `spec/successor.pml` such a store is up, and has no start to
  wait after. Had the third member been paused and not rebooted, the store would have resumed with no wait at all.
- **Cost.** A successor that reaches only the rebooted member has 0.5 s to be heard, and not 2 s.
- **Test.** `TestRebootOfAMemberCostsUnderASecondThoughAZoneIsDown`.
