# The committee could confirm a move, or a command after a lull

Date: 2027-01-10.

- **How it showed.** [By reading](../decisions/rests-check.md). No run has lost a command by it.
- **Cause.** Any entry may end a departure's wait, and so decide a move, but an entry counted as routine by its submissions alone. And a
  command was dated by when the leader applied it, which a new leader may do long after the entry has reached the disks.
- **Fix.** An entry that decides a move ends the stream. Two commands are within the window only if their entries' own times are too.
  Those alone would not do, since the store's time can stand still.
- **Cost.** A step of the store's time costs one round of all servers' files.
- **Test.** `TestCommitteeConfirmsNeitherAMoveNorTheSequelOfAnEntryThatWasAppliedLate`, with two planted bugs.
  [stream.pml](../../spec/stream.pml) assumed both rules already.
