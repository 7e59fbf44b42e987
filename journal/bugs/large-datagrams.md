# A path that dropped large datagrams stalled a busy client

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One Go client had 400 callers and 2,000 tenants, and a firewall dropped its datagrams of over 1,000
  bytes. Hundreds of calls waited over 10 s, and up to 15 s. With all datagrams dropped, none waited over 1.1 s.
- **Cause.** Each retry of the backlog was a full datagram again. The search's probes are small, so they passed, served
  one tenant each, and showed that UDP works. So the client kept no stream.
- **Fix.** `core/client/size.go`. If large datagrams have been lost for 1 s, only smaller ones have been answered, and a
  large one has been lost since, a server is sent a spell of datagrams of at most 512 bytes. Then a large one is tried.
  This needs no TCP, and no server has to forward. In the same run the longest wait is now 2.9 s, and 2.8 s under TLS.
- **What failed.** Going small after three losses alone slowed the end of an outage. Small datagrams to the store made
  late tenants ask it more often, and their standbys later.
- **Cost.** On such a path a datagram carries three requests and not thirteen, and each try of a large one costs its
  calls a timeout. Datagrams stay small for up to 5 s after the path has mended. A path must still take 512 bytes, and
  the envelope of TLS. No format changes.
- **Tests,** in `internal/core/client`: `TestBusyClientIsServedThoughLargeDatagramsAreDropped`,
  `TestClientThatStartsBusyIsServedThoughLargeDatagramsAreDropped` and `TestDatagramsGrowAgainWhenLargeOnesPass`.
