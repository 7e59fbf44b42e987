# Two restarts took one era, and a member kept another catalog

Date: 2027-01-05

- **How it showed.** The store had once restarted while its clocks were a day fast. After two more restarts, one with an
  old disk, a member called a tenant unknown that was being served, for good.
- **Cause.** Once eras were ahead of the clock they were counted. Two restarts that knew nothing of each other took one
  term, and Raft took their logs for one.
- **Fix.** Such an era gets a random step, of up to a second or a 256th of its lead. A fixed step of minutes kept eras
  ahead of the clock for too long.
- **Cost.** None. Under `--trust-clocks` such a pair can still collide: about one in a hundred after a lead of minutes,
  and one in tens of thousands after a day's. No other store can have such a pair from one old disk.
- **Test.** `TestTwoRestartsInOneEraLeaveNoMemberWithACatalogOfItsOwn`, `TestErasFollowTheClockOnceItHasCaughtUp`.
- **Still open.** `TestTwoRestartsAfterAShortLeadLeaveNoMemberWithACatalogOfItsOwn` shows the case that is named under
  Cost.
