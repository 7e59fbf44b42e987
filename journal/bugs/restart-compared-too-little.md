# A restart counted members whose logs it had not compared

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With one old disk, even a strict store lost a confirmed create, in three ways. A member that only
  the log had added was missing. Or the old leader was still saving the entry, and then committed it with an
  acknowledgement from the old disk's past. Or a member counted as present while its log was ignored, because it named
  another membership.
- **Cause.** A restart waited for members to be connected, and only for those of the applied membership.
- **Fix.** A candidate counts a member only if that agrees on the membership, has entered the new era, and has no later
  log. A member that has entered acknowledges nothing older. The candidate needs enough of every membership that its log
  leads to. A member that is in Raft follows the others into an era without waiting for a call for votes.
- **Cost.** A restart in the middle of a change may wait for one more member.
- **Test.** The three in `strict_test.go`, `TestRestartOfFiveCountsOnlyMembersThatHaveEnteredIt`,
  `TestRestartWaitsForEnoughOfTheMembersThatItsLogLeaves`.
- **Attacked.** An independent check read these rules against `spec/enough.pml`, and struck restarts and changes of
  members with storms. It found no lost entry.
- **Seen to fail.** Each of the three loses an entry when its rule is taken out, and each rule is a planted bug. No test
  needed the wait of `--strict` for *all* the members that a log adds, which takes two old disks to show.
  `TestStrictRestartFromTwoOldDisksWaitsForAMemberThatItsLogAdds` does.
