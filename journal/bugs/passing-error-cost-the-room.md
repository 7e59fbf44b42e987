# A passing I/O error cost a member its room for good

Date: 2027-01-09. Found by an independent test of real processes (DC4).

- **How it showed.** Others kept a member's volume full, and its disk gave errors for a second. After a later restart the
  member could save nothing.
- **Cause.** A record whose sync has failed [must be erased](failed-sync-left-its-record.md). If that write failed too, the
  member cut the file off there. That freed all its room, and others took it.
- **Fix.** It first tries to punch a hole over the record, which frees no more than the record's own blocks.
- **Cost.** None. If that fails as well, the file is still cut, since the record matters more than the room.
- **Test.** `TestRecordThatCannotBeOverwrittenIsErasedWithoutLosingTheRoom`. In one run of the real processes, the member
  now kept its room.
