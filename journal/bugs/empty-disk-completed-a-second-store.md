# An empty disk completed a second store

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** With no flag, three processes started a second store, and timestamps went back: a member with an
  old disk, one whose disk had been falsely named with `--destroyed`, and a former member with an empty disk. With no
  change of members, one old disk beside an empty one undid a confirmed create.
- **Cause.** [An earlier fix](empty-disk-stopped-an-even-store.md) let an empty member copy the latest log of any
  half of the disks, and then vote. Half of the disks thus counted as a majority, though one of them might be old.
- **No rule keeps both.** Take members A to D, with A out of reach. In one run a blackout has emptied D's disk. In the
  other, C and D were removed long ago, C's disk was not destroyed, B has a copy of its disk from before, and D is
  empty. B, C and D hold the same bytes and hear the same messages in both. So nothing tells a wiped former member from
  a present one, and to serve in the first run is to give duplicates in the second. To abolish `--destroyed` would not
  help: a dead member would then be replaced at its own address, which leaves the same disk behind. A right answer comes
  before the 10 s, and a member with an empty disk is to catch up before it votes. So the store waits.
- **Fix.** An empty member copies from a half only if all of that half are proven, so that none has an old disk.
  Otherwise it waits for a majority of disks, or for an operator to overrule it. A second store now takes the disks of a
  majority of some earlier membership. `proven_half` in `spec/enough.pml` models the rule.
- **Cost.** After a blackout, a majority of four or six in which one disk is empty waits for one more member, or for the
  operator. The simulator's judge owes no service then, as it already did not for two members.
  `TestEvenStoreRestartsWithAMajorityOfWhichOneDiskIsEmpty` is now expected to fail.
- **What stays.** An odd store still counts an empty disk, which is how its operator ends a wait. Its other disks are
  then a majority. In a store of three, one old disk and one that was not destroyed are that majority, even under
  `--strict`. All three members are then present, and hold just what they would after a blackout that emptied one disk.
  To wait would only pass the choice to an operator who sees the same. Seed 371758438219644 found this, and
  `TestOldDiskAndTwoFormerMembersOfThreeStartNoSecondStore` is expected to fail. The judge does not excuse it, so a
  sweep reports it about once in 90,000 seeds.
- **Test.** `TestOldDiskAndTwoFormerMembersStartNoSecondStore`, `TestOldDiskBesideAnEmptyOneUndoesNoConfirmedCommand`,
  `TestOperatorRestartsAnEvenStoreFromHalfOfItsDisks`.
