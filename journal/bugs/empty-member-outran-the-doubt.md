# An empty member ended the wait on old copies

Date: 2027-01-09. Found by an independent test of the fixes for copied disks (FA1).

- **How it showed.** Two old copies, two servers with files as old, and an empty member started, and then a member whose
  original disk lagged. The store restarted, and a tenant went back an hour: in 1 of 24 starts, and in 3 of 6 if a copy
  stalled just then.
- **Cause.** The empty member went by what each copy said of itself. It could hear the later log before they did, take
  that log, and so count as a second original.
- **Fix.** Each member holds the other copies, as well as its own, to the latest commit that it has heard of. That is the
  rule `commits` of `spec/copies.pml`, in which all members hear everything at once, so the model could not show the race.
- **Cost.** None known.
- **Test.** `TestEmptyMemberDoubtsOldCopiesBeforeTheirOwnMembersDo`. On real processes the store then waited in 20 of 20
  starts with the stall.
