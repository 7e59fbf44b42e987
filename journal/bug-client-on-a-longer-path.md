# A busy client starves when its path to a standby grows longer (open)

Date: 2027-01-06. Found by an independent tester.

- **How it shows.** A client with 1,500 calls a second over 2,000 tenants loses two of three servers, and its round trip
  to the third grows by 100 ms. Calls wait for the whole fault, 34 s. An independent tester found it. Before the fix for
  [the lasting overload](bug-lasting-overload.md) they waited for 8 to 15 s, so that fix made it worse.
- **Likely cause,** not traced. The client takes the longer path for a queue, and keeps one datagram in flight. Copies
  get only the room that new calls leave, unless there is a token.
- **Tried.** Taking a round trip that is steady for 3 s, with no loss, for the path's own. The test failed as before,
  and the client no longer slowed down behind a lasting queue. The next thing to try is to let copies for a bypassed
  primary take turns with new calls, together with a wider window.
- **Test.** `TestBusyClientIsServedThroughAStandbyWhosePathGrowsLonger`, in `internal/core/client`.
