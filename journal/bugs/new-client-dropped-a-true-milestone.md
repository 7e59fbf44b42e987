# A routine revocation made a new client drop a true milestone

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Three members of four were replaced. New agents reached only the last old member, which named the
  *milestone* of that change. It was then replaced too, and its key revoked. Later, copies of the first disks started a
  second store at the old addresses. All three agents followed it, and their first values were an hour back.
- **Cause.** [An attempt at another bug](revoked-member-stranded-new-clients.md) let a client that had returned no
  value disregard the milestone of a member that was revoked before another had cleared it. It assumed that only a
  second store would revoke an honest member. But the real store does so whenever a member is retired.
- **Fix.** The attempt is undone. No revocation makes a client drop a milestone.
- **Cost.** The other bug is open again.
- **Test.** `TestUnservedClientKeepsTheMilestoneOfAMemberThatIsThenRevoked`.
