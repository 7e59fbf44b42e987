# Thousands of tenants are late when all servers grow far at once

Date: 2027-01-06. Found by an independent tester.
Fixed since, by [the later rules for retries](../decisions/patience.md).

- **How it showed.** A client had 10,000 tenants and 6,000 callers. Its round trips to all three servers grew to 600 ms,
  with no loss. Calls waited 15 to 20 s, for over a minute. With only one server in reach they waited 5 s.
- **Cause.** [The wider window for a far server](many-tenants-at-a-far-server.md) is shut whenever two servers are
  slow, which the client takes for an overload. Slow means far later than the quickest round trip, and that takes about
  a thousand round trips to forget the near path.
- **What did not help.** To let the window go by its own path's evidence alone, even in an overload
  (`adjustFarWindow` in `core/client/far.go`). The test below then passed, but real processes still waited 13 to 15 s, in
  two runs of two. The window settled at 11 to 13 datagrams, which should give each tenant a turn in 5 s. Why calls
  waited over twice that is not known. The change also fed real overloads. In the client's core, with three slow servers,
  it sent up to a third more datagrams, and made one queue grow from 0.36 to 0.6 s. So it was taken out.
- **Left to try.** Aim the window at a shorter turn. Or count no reply as slow while its path is level. But a standing
  queue can be level too, and the second would then lift [the bounds](../../internal/core/client/doc.go) that
  [end an overload](lasting-overload.md). Check either with real processes, and with `experiments/strain`.
- **Tests.** `TestClientWithThousandsOfBusyTenantsIsServedThoughAllServersGrowFar` is expected to fail.
  `TestOverloadedServersAreNotTakenForFarOnes` passes, and must still pass after a fix. Both are in
  `./internal/core/client`.
