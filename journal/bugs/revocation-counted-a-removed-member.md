# A revocation counted a member that had just been removed

Date: 2027-01-10. Found by the second test of the operator's tools (VO5).

- **How it showed.** `tso cert revoke` of one member waited for its handshake with another, which was removed meanwhile.
  That one then answered and was counted. The revocation left three members, who need all three, and nothing was served.
- **Cause.** The check reads the members once. The leader had it repeated only if another revocation had come between.
- **Fix.** It is also repeated if the members have changed since the command's basis, or a step of a change is in the log.
- **The other order** (VZ3). The last test of that fix lost the majority in 3 tries of 13, with a removal 3 to 40 ms after the
  revocation: the leader still took the revoked member for healthy. A step that changes the members now waits while a
  revocation is in the log, and for 1 s after it. By then the revoked member is silent, or says that its links are broken.
- **Cost.** A revocation that meets a change repeats its handshakes. A change waits for a pause of 1 s in the revocations.
- **Tests.** `TestRevocationIsCheckedAgainIfTheMembersChangeMeanwhile` and `TestRemovalJustAfterARevocationLeavesTheStoreAMajority`.
  The second is simulated. One on real processes tried 50 delays, and never met the moment.
