# A zone's loss just after a failed disk's record keeps a restart waiting

Date: 2027-01-10. Found when `TestMendedMemberRestartsThoughAZoneWasLostBeforeItsRecord` failed after an unrelated change. It is part of D240, and open.

- **How it shows.** A member's disk hangs, and 4 s later the others commit a record of that. A zone is lost within the next 50 ms. If the member
  then restarts with its disk mended, the store waits for one more member, or for an operator. Order is kept.
- **It is not new.** The test tries a loss every 300 ms, and had always missed the window. Trying every 4 ms found it at commit bdc97298 too, just as wide.
  Any change that shifts the time of the first stuck save can move the window onto one of the test's moments.
- **Cause, by reading.** The leader drops the record's savers as soon as the record is committed. The member becomes diskless only once a majority's
  heartbeats show the record, up to 50 ms later. If the zone is lost in between, nothing more can be committed, so no savers can be named again.
- **What failed.** To keep the savers until the member is diskless made the window twice as wide. We think that the entry which drops them then
  waits for the lost saver, and a restart must heed it all the same.
- **Not tried.** A change of the record could count as news, so that a heartbeat goes at once. That would narrow the window, and not close it.
- **Test.** `TestMendedMemberRestartsThoughAZoneWasLostJustAfterItsRecord` is expected to fail.
