# A busy client starved when its path to a standby grew longer

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A client with 1,500 calls a second over 2,000 tenants lost two of three servers, and its round trip
  to the third grew by 100 ms. Calls waited for the whole fault, 34 s. Before the fix for
  [the lasting overload](lasting-overload.md) they waited for 8 to 15 s, so that fix made it worse.
- **Cause.** There were two. The client took the longer path for a queue, and kept one datagram in flight. That is 130
  requests a second, so a turn for each of 2,000 tenants took 15 s. And the copies for the two hidden servers filled
  every datagram: they come first when there is a token, and each datagram that served one got its token back. So the
  third server's own tenants, whose calls wait in the queue of new calls, got no turn at all.
- **Fix.** Both parts are in `core/client/destination.go`, and apply only to a server that has given values in the last
  second. It gets as many full datagrams at a time as give every waiting tenant a turn in 2 s, up to the usual eight.
  And new calls whose queue has not been empty for a second get a share of each paid datagram, up to half.
- **Cost.** A busy client slows down less behind a real queue: to about one request in 2 s for each tenant that waits.
  The budget of retries is as it was. A quiet client has too few tenants waiting for one server to notice.
- **Test.** `TestBusyClientIsServedThroughAStandbyWhosePathGrowsLonger`, in `internal/core/client`.

The longest wait in that test's story, when the fault lasts for 30 s:

| the round trip grows to | 50 ms | 100 ms | 190 ms | 300 ms | 600 ms |
|---|---|---|---|---|---|
| 500 tenants | 2.4 s | 2.5 s | 2.5 s | 2.7 s | 4.2 s |
| 2,000 tenants | 1.9 s | 2.4 s | 3.7 s | 6.9 s | 15 s |
| 5,000 tenants | 2.0 s | 2.9 s | 8.1 s | 17 s | 21 s |

The three that are over 10 s met an older limit, which has [a fix of its own](many-tenants-at-a-far-server.md).

**What did not help.** Taking a round trip that is steady for 3 s for the path's own: the test failed as before, and the
client no longer slowed down behind a lasting queue. Letting the queue with the older first tenant go first: a tenant
keeps its place when it is served through the other queue, so the first is often not the oldest.
