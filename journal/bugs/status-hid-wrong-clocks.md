# `tso status` said "All is well" while most clocks were an hour ahead

Date: 2027-01-09. Who found it was not recorded.

- **How it showed.** The store [kept to the old time](clocks-that-jumped.md), and the status named no problem, though a
  restart would have put every tenant an hour ahead.
- **Cause.** The status looked only at the groups' leads. The members' clocks were only in a metric.
- **Fix.** It names each reachable member whose clock is over 10 s from the store's time.
- **Cost.** None. The alert `TsoStoreClockSkewed` still covers smaller errors.
- **Test.** `TestStatusTellsOfClocksThatTheStoreDoesNotFollow`.
