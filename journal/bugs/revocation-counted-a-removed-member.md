# A revocation counted a member that had just been removed

Date: 2027-01-10. Found by the second test of the operator's tools (VO5).

- **How it showed.** `tso cert revoke` of one member waited for its handshake with another, which was removed meanwhile.
  That one then answered and was counted. The revocation left three members, who need all three, and nothing was served.
- **Cause.** The check reads the members once. The leader had it repeated only if another revocation had come between.
- **Fix.** It is also repeated if the members have changed since the command's basis, or a step of a change is in the log.
- **What is left.** The other order is **open,** as VZ3. The last test of the fixes lost the majority in 3 tries of 13, with a removal 3 to 40 ms after
  the revocation. A fix would hold a step while a revocation is under way, and count only the members heard since. It changes the leader's core, and
  came too late to be tested. `TestRemovalJustAfterARevocationLeavesTheStoreAMajority` runs on request, and has yet to show it.
- **Cost.** Such a revocation repeats its handshakes.
- **Test.** `TestRevocationIsCheckedAgainIfTheMembersChangeMeanwhile`.
