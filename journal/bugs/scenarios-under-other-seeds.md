# Three scenarios held only under lucky seeds

CI runs each scenario under four seeds, and any change to a core draws their timings anew. Three scenarios failed after
such changes. These are their failures under `-sim.seed` 1 to 100:

| scenario | at bb304fd4 | at 3ced9594 | now |
|---|---|---|---|
| `TestSuccessorsThatFailInTurnDoNotEachCostALongLease` | 2 | 4 | 0 |
| `TestThoseWhoMissedEveryChangeFindTheNewMembers` | 2 | 21 | 0 |
| `TestStuckRevocationOfAServerStopsNoProvisionalMembersGrants` | 16 | 11 | 0 |

- **A standby counted one failure twice.** A primary's silence began `lease.TroublePeriod` again and again, even after
  the view had shown that primary's revocation. The standby so kept its short lease for about 0.2 s longer than the
  others. Only the silence of a live primary counts now. The scenario is unchanged.
- **A scenario demanded that a client know the leader.** A reply has room for three addresses, so with four members the
  leader may be left out. And in one run of six the client learned of the first new member while it checked a route, so
  it had not missed every change. The client is now paused throughout. It must know no member before its call, and three
  after it.
- **A scenario did not arrange its premise,** that the revocation is on the two good disks alone. A kill may let a hung
  write reach the disk, and the 11 runs that failed were exactly those in which the revocation did. The scenario now
  tears that write.
- **Still open.** Those 11 runs show a real loss of service, D41 of the known issues: the member
  [does not grant to a server that its own log revokes](starts-on-full-disks.md), so the next member to start never
  counts for that server. `TestStuckRevocationThatReachesAHungDiskStopsNoService` shows it under all 100 seeds. Left to
  try: with an even store, two of the members that answer have seen any release, so the rule may be needless unless both
  were restored from snapshots. That needs a model first.
