# A failover jumped by seconds after a member's short silence

Date: 2027-01-09. Found by two independent tests on real processes (SV3, SV3b, RC12).

- **How it showed.** After a failover, timestamps were 2 to 3 s ahead, where 50 ms is promised. It took a member's stall
  of 0.3 s, a lossy link, or an idle primary that died at its first call.
- **Cause.** A server sent a member that it had not heard for two rounds its renewals in the first layout, in case the
  member had gone back to an older build. That layout does not say what was taken, so a member that granted such a
  renewal could not help to close the ceilings.
- **Fix.** Every round is in the second layout. A member that has granted nothing for a second also gets a copy in the
  first, which belongs to no round, and so confirms nothing.
- **Cost.** A dead member is sent twice as many renewals.
- **Test.** `TestFailoverMovesNoTimeThoughAMemberHasJustStalled`.
