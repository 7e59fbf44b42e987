# The records of dead servers stalled a failover, or kept new servers out

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With 100,000 groups and 1,200 servers that had been gone for an hour, one failover's entry took 20
  s to apply. With 8,192 records of dead servers, no new address could register a day later.
- **Cause.** A failover searched every group once for each such server. And only a failover dropped their records.
- **Fix.** One pass over the groups serves for all of them. A registration that finds the table full drops the records
  of revoked servers that are in no group.
- **Cost.** With a full table, a server may leave `tso status` sooner than an hour after it died.
- **Test.** `TestFailoverIsQuickThoughManyServersAreLongGone`, `TestServersThatHaveBeenDownForOverAnHourKeepNoOtherOut`.
- **Attacked.** An independent check found the stall by another road. A dead server that stays a standby, as in a pinned
  group, is never dropped, so each revocation made the pass again. With 100,000 groups, 200 servers that left together
  took 19 s on a busy machine, against 0.5 s without that record. Now only the first revocation of each second makes the
  pass, and they take 0.5 s: `TestServersThatLeaveTogetherCauseOneSearchForOldRecords`. Sixty registrations at a full
  table took 0.1 s.
