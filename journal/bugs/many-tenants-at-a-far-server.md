# Thousands of tenants were late at one far server

Date: 2027-01-06. Found by an independent tester.
The rest is fixed by [the later rules for retries](../decisions/patience.md).

- **How it showed.** A client's busy tenants could reach only one server. With 2,000 of them and a round trip of 600 ms,
  calls waited 15 s; with 5,000 and 300 ms, 17 s.
- **Cause.** At most eight datagrams were in flight to a server, which is about 100 tenants in each round trip.
- **Fix.** The window grows by half in each round trip, until it gives every waiting tenant a turn in 5 s, up to 128
  datagrams (`core/client/far.go`). Slow replies are also what [an overload](lasting-overload.md) looks like, but a
  queue either grows with the window or overflows. So the window falls back at once if a round trip rises by a quarter
  or passes 1 s, if one datagram in nine goes missing, or if two servers are slow. Retries and copies still cost tokens.
- **Cost.** A client with thousands of waiting tenants probes a slow server now and then. In the client's core, that
  took the window to 16 or 23 and added at most 0.3 s to the queue, and no fewer calls were served.
- **Tests.** `TestClientWithThousandsOfBusyTenantsIsServedThroughOneFarServer`, `TestSlowServerIsNotTakenForAFarOne`.
- **Still open.** A far path that is also lossy or very uneven keeps the window of eight, as it looks like a queue
  that overflows. Left to try: keep a wider window if it brings more values a second.
  `TestClientWithThousandsOfBusyTenantsIsServedThroughOneFarAndLossyServer` is expected to fail.

The longest wait in the first test's story, when the fault lasts for 30 s:

| the round trip grows to | 100 ms | 190 ms | 300 ms | 600 ms |
|---|---|---|---|---|
| 2,000 tenants | 2.4 s | 3.6 s | 5.7 s | 6.6 s |
| 5,000 tenants | 2.8 s | 5.9 s | 6.3 s | 6.4 s |
| 40,000 tenants | 5.3 s | 5.6 s | 4.9 s | 5.1 s |

**What did not help.** To take a timeout for a loss. Timeouts need 20 s to follow a path that has grown so much longer.
