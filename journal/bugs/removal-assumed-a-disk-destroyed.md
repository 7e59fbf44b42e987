# Removing a member declared its disk destroyed

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In the simulator, a member was removed while it was down, and started later. With one old disk of
  another member it ran a second store, and timestamps went back by 5 s.
- **Cause.** `tso member remove A` always added `A` to `--destroyed`, so the store never waited for a member that was
  down to save its removal. The operator had vouched for nothing.
- **Fix.** The command waits for that member, and says that it does, unless `--destroyed` names it. A second store now
  takes a false statement.
- **Cost.** A dead member's removal needs the flag. Without it the member stops counting, but no further change of
  members can begin.
- **Test.** `TestRemovingADeadMemberAssumesNoDiskDestroyed`.
