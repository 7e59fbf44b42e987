# A member that kept restarting stopped a client's dials

Date: 2027-01-06. Found by a sweep of the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 40472078860566` at b0914868. A client could reach its primary only on a stream,
  and did not dial it in 10 s.
- **Cause.** When silent processes answer datagrams again, an outage is ending, so a client
  [dials only once in 5 s](lasting-overload.md). One member restarted every 3.5 s, and each return counted. The few
  dials went to servers that were out of reach.
- **Fix.** A member's return no longer counts if the store was answering anyway and no server has answered a datagram
  for 3 s (`noteRevived` in `core/client/streams.go`).
- **Cost.** Such a client dials twice a second, as it would if the member had stayed down. A server that keeps
  returning still slows the dials.
- **Test.** `TestClientDialsItsServersThoughAMemberKeepsReturning`.
