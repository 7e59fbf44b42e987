# A failed advance suspended its tenant at a later restart

Date: 2027-01-06. Found by the outside check.

- **How it showed.** [The outside check](../decisions/outside-check.md) found it, in `bare-restart` with three members. An advance
  came 0.15 s after a member had died, and failed. The store restarted 1.6 s later, and the tenant waited 13.3 s.
- **Cause.** The announcement stayed in the catalog for as long as the member was down, and a restart from a bare
  majority suspends every tenant that has one.
- **Fix.** The leader withdraws an announcement once too few members are up to save it, which it knows within 0.5 s.
  Only the leader that made the announcement may, since only it knows that no entry anywhere has put the offset in use.
- **Why no other leader may.** The first leader writes such an entry, and dies before it is committed. Its successor
  withdraws the announcement. A restart from the first leader's disk and an old one then uses the offset, and a second
  restart from the successor's disk and an old one knows nothing of it. `spec/saved.pml` finds a timestamp that goes
  back if any leader may withdraw, or one that has only raised an earlier announcement.
- **Cost.** Such an advance, or a creation above a value, used to take effect when the member returned, and must now be
  given again. The catalog's entries and offsets have new fields.
- **What no design can fix.** A restart before the withdrawal, or after a change of leader, still suspends the tenant.
  The disks at hand then look the same as if the offset had been used. Run four or six members.
- **Test.** `TestAdvanceThatFailedForADeadMemberDoesNotHoldUpALaterRestart`, which failed before, and
  `TestOnlyTheLeaderThatAnnouncedAnOffsetWithdrawsIt`.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
