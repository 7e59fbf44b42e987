# A primary that was deaf to the store was never replaced, if all servers were far

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** All three servers had round trips of 160 or 600 ms to the store. Then the store's packets to one
  primary were dropped, while its own still arrived. Its tenants waited until the link was healed, 30 s later.
- **Cause.** The store compares servers by their shares of bad renewals. Nearly every grant of a far server is late, so
  even the best share was near 1, and no server could be worse. The primary was not silent. And it answered its
  standbys, so they did not claim its groups.
- **Fix.** If even the best server misses three grants in ten, a server is also failing when it says that it hears no
  majority, and has been unable to serve for 2 s and its distance while another server could (`aloneDeaf` in
  `core/store/health.go`). It must be no busier than the healthy servers, since load could be the cause. No format
  changed, and a suspicion has no bearing on the order of timestamps.
- **Cost.** A far server that is deaf for just over 2 s now costs a failover. In the simulator, tenants wait 2.8 s at a
  round trip of 160 ms, 4.8 s at 600 ms and 7.1 s at 1.2 s.
- **Test.** `TestFarPrimaryThatStopsHearingTheStoreIsReplaced`, in `./internal/lab/sim`.
