# A lossy standby cost a client its one working stream

Date: 2027-01-08. Found by the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 259` at d4637450. A new client could reach its primary only on a stream. Each
  of its tenants waited for a dial of its own, 1.2 s after the last, and the third was late.
- **Cause.** On [lossy paths](../decisions/false-alarms.md), a client took a reply on a stream to mean only that the
  datagram was lost, and did not keep the stream. All of its evidence of loss came from one standby.
- **Fix.** It believes that only of a server that has itself answered a datagram in the last 5 s (`noteTransport` in
  `core/client/streams.go`). With that change alone at d4637450, the other tenants follow the first in 0.14 s.
- **Test.** `TestClientKeepsItsStreamToAPrimaryWithoutUDPThoughAStandbyIsLossy`.

## The quick search was slow in a small fleet

- **How it showed.** `tso-lab sim --seed 1437` at 0ad88c88, before that rule. A new client without UDP dialled its
  primary twice in 3.4 s. A link with 2% loss dropped the first request and the second reply.
- **Cause.** The quick search dialled each server once in 3 s. Among five servers that is no quicker than the usual
  search, and the store's members took some of the steps.
- **Fix.** It takes at least five steps a second, which is the pace of a streams-only client's trickle (`searchGap`).
  With that change alone at 0ad88c88, the call takes 2 s. That run's losses differ, so the test is the better evidence:
  a primary's third dial comes after 2.9 s, where none came in 3.5 s.
- **Left.** Under TLS there is no quick search, since each dial costs a handshake.
- **Test.** `TestClientWithoutUDPSoonDialsItsPrimaryAgainInASmallFleet`.
