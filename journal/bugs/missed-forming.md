# A member that had missed the forming of the cluster kept a wiped one from restarting the store

Date: 2027-01-05. Found by a sweep of the simulator's seeds.
Since [a later fix](empty-disk-completed-a-second-store.md), an operator must vouch for such a half.

- **How it showed.** `tso-lab sim --seed 483690467743342` at 63b5795 gave no service. Three of four members were up: one
  with the whole log, one with an empty disk, and one whose log ended before the entry that formed the cluster. They
  waited for the fourth for good.
- **Cause.** An empty member copies the latest log of half the disks. It left out every stale disk, and a disk from
  before the forming is stale. But such a disk need not have forgotten anything: its member may just have been down.
- **Fix.** Such a disk counts toward the half, as it already did toward a restart's majority. Its own log is never the
  one that is copied. A disk that lacks a settled change of members still does not count, since it has surely forgotten.
- **Cost.** None while at most one disk forgets. If the early disk is an old copy, two have forgotten, and the store now
  restarts as it would with any other old copy, guarded by its witnesses and clocks.
- **Test.** `TestWipedMemberRestartsTheStoreWithOneThatMissedTheForming`.
- **Attacked.** An independent check simulated 44 power cuts of four and six members, after which only some members
  started. One disk was wiped beside a member that had missed the forming, or was put back to a copy from before it.
  Some runs had an interrupted forming, or the addition of a member. None lost a confirmed create or started a second
  store. Damaged disks and removals of members were not run. The test fails without the fix.
