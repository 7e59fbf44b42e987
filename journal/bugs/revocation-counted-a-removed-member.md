# A revocation counted a member that had just been removed

Date: 2027-01-10. Found by the second test of the operator's tools (VO5).

- **How it showed.** `tso cert revoke` of one member waited for its handshake with another, which was removed meanwhile.
  That one then answered and was counted. The revocation left three members, who need all three, and nothing was served.
- **Cause.** The check reads the members once. The leader had it repeated only if another revocation had come between.
- **Fix.** It is also repeated if the members have changed since the command's basis, or a step of a change is in the log.
- **What is left.** A removal that begins in the moment after the leader has taken the revocation has not been tried.
- **Cost.** Such a revocation repeats its handshakes.
- **Test.** `TestRevocationIsCheckedAgainIfTheMembersChangeMeanwhile`.
