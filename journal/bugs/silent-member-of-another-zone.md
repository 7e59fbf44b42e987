# A silent member shortened the wait for another zone's servers

Date: 2027-01-10. Found by reading.

- **How it showed.** Servers of one zone that stall together for 60 to 120 ms were dismissed, if a member of any zone was silent too.
- **Cause.** The detector was told that a member had fallen silent, and not where.
- **Fix.** It is told the members' zones. A member that has no `--zone` may be anywhere, and counts as before.
- **Cost.** A zone without a member gets 120 ms even while another zone's member is silent.
- **Test.** `TestSilentMemberOfAnotherZoneDoesNotHastenAFailover`.
