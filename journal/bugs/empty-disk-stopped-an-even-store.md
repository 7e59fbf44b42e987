# One empty disk stopped an even store

Date: 2027-01-05. Found by the review of e69f4ed.
Since [a later fix](empty-disk-completed-a-second-store.md), the half must be proven.

- **How it showed.** A store of two waited for ever after one disk was emptied. So did a store of four with another
  member down.
- **Cause.** To join took a majority without the empty member, and to restart took a majority of disks.
- **Fix.** Any half of an even store holds every committed entry. The empty member copies the latest log of a half, and
  takes part in the restart. Of two members the other must never have stopped: a first version without that let one old
  disk and a wiped former member start a second store. Seeds 100601 and 101118 then showed that the copy must come from
  a member whose connections work.
- **Cost.** If one of that half is old as well, the store goes on where it used to wait, as it does with two old disks.
- **Test.** `TestStoreOfTwoSurvivesOneEmptyDisk`, `TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty`,
  `TestEvenStoreSurvivesTheLossOfHalfItsDisks`, `TestOneOldDiskOfAStoreOfTwoStartsNoSecondStoreWithAWipedFormerMember`.
- **Attacked.** An independent check emptied disks in storms, and a majority of four or six always served. With four
  members, the copy lets a wiped former member complete a second store, beside an old disk and one that was falsely
  named with `--destroyed`. That [cannot be told from a blackout](old-disk-lost-entries.md#what-no-design-can-fix):
  `TestOldDiskAndTwoFormerMembersStartNoSecondStore`.
