# While half of the disks were full, a member that started counted as dead

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four were full, and tenants were served. Two members were restarted, one after the
  other, as an operator might do to mend them. All service stopped, and so did `tso backup`.
- **Cause.** A member that starts granted no lease until it was proven. That takes a committed entry, and none could be
  saved. After the second start only two members granted, and a lease needs three.
- **Fix.** A member of an even store that only full disks keep from being proven becomes *provisional*, about 2 s after
  its start (`core/store/provisional.go`). It asks a majority of the other members how far they have saved and applied
  the log, and catches up in memory, from its own log or another's. It then grants leases, answers other members' reads,
  and gives clients routes and, after a read of its own, the revoked keys. It catches up again whenever a server renews
  that has registered since. It stays out of Raft, releases no server, calls no tenant unknown, and is not ready. Three
  smaller changes go with it.
  - Provisional members count toward the majority whose grants
    [a restart must not stop in vain](restart-on-full-disks.md).
  - A member's disk is in doubt for 0.5 s after it is first heard. It may not yet have seen the need for a test.
  - A server whose rounds need a member that has forgotten it registers anew only if the store can commit that.
- **Why it is safe.** A successor is named only after a majority has applied `Revoking` and released the old primary.
  The danger is a member that released it, and grants again after a start. With a good disk, the member finds that entry
  in its own log, and refuses the server even if the entry may be uncommitted. With an old disk, it learns of the entry
  from the majority that it asks, which shares two members with the one that released. So it takes three old disks at
  once, or one together with a member that was restored from a snapshot, and the guarantees allow only one of either.
  `spec/provisional.pml` searches every order of starts with two old disks, or one restored member, and fails without
  any of the three rules. A read gets the furthest log of that majority and of the member itself. A member does not
  become provisional if that log may hold a stuck change of members, or if its own disk has entered a later era. It
  stops before its heartbeats show it in one.
- **Cost.** A new field in heartbeats. A member that is behind fetches a copy of the log, at most every 2 s once it
  is provisional. A follower that restarts beside healthy disks can be provisional too, for the moment until it is
  proven, since members that it has only just heard count as unable to save. The argument for order does not depend on
  any disk being full. An independent tester noticed that from the log, which then blamed full disks, and no longer does.
- **Test.** `TestStartingTwoMembersInTurnWhileDisksAreFullStopsNoService`, the tests in `provisional_test.go` in
  `internal/lab/sim`, and on real processes `TestMembersStartInTurnThoughHalfOfTheDisksAreFull`.
- **Attacked.** At first those 0.5 s counted from the member's start. An independent tester brought its network up
  later, and a provisional member began a restart that could not be saved:
  `TestMemberWhoseNetworkComesUpLateSetsOffNoRestartThatCannotBeSaved`.
- **What no design can fix.** Two members of four that start *at once* still stop service. Suppose that a primary and
  member A are both copied by a snapshot, and that the primary then serves with A, B and C, while D is cut off. The
  disks of B and C are full, so only their memories and A's record that. Now B and C start again, and both snapshots are
  restored. Every process and disk is as it would be if only B and C had started, and the primary had served nobody.
  If it serves now, it repeats its values. Nor can a successor be named, since no majority can save that.
  `TestStartingTwoMembersAtOnceWhileDisksAreFullStopsNoService` is expected to fail.
- **Still open.** A member that starts still counts as dead if its disk is both empty and full, if the store is odd, or
  if a revocation of keys or a change of members is stuck; and for one server, if that server's revocation is stuck in
  the member's own log. And once both members with good disks are provisional, no member calls a tenant unknown: the two
  proven ones lack the end of the latest log. These tests are expected to fail:
  `TestStartingTwoMembersInTurnStopsNoServiceThoughAFullDiskIsEmpty`,
  `TestStartingTwoMembersInTurnBehindAStuckCommandStopsNoService`,
  `TestStartingTwoMembersInTurnBehindAStuckRemovalStopsNoService`,
  `TestStuckRevocationThatReachesAHungDiskStopsNoService`,
  `TestStartingTheMembersWithGoodDisksInTurnStopsNoServerThatHasStalled` and
  `TestTenantIsCalledUnknownThoughBothMembersWithGoodDisksAreProvisional`. Left to try: the answer to a read could tell
  a stuck revocation of keys, which leases do not depend on, from a stuck change of members. A *proven* member whose
  disk is full has [its own entry](full-disk-and-later-servers.md). So do
  [backups](no-backup-from-provisional-members.md).
