# A drain did not stay done

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A drained server stalled for one lease, or the store restarted, and the server was then given
  groups again. A drain of a server that was stalled at the time was confirmed, and did nothing.
- **Cause.** The mark belonged to one incarnation: every revocation cleared it, and a server that was not live could not
  get it.
- **Fix.** The mark belongs to the address, until `tso server undrain` or `tso server remove`. A drained server's record
  is not dropped after an hour. It goes only if all 8,192 records are taken and no other can.
- **Cost.** A drained server stays drained when its process restarts, and stays in `tso status` until it is removed.
- **Test.** `TestDrainStaysDone`, `TestDrainOutlastsADayAwayAndAFullTableOfServers`.
- **Attacked.** An independent check restarted a whole cluster with only a drained server, which served within 2 s, and
  undrained a dead one. The test fails without the fix.
