# An idle client missed new members without UDP, or after a revocation

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Four members were replaced in turn, 3 s apart, and idle clients were stranded for good. With UDP
  blocked, or just after a restart of the store under TLS, that befell up to 9 of 20. If each removed member was
  revoked, it befell all agents whose probes had only been told "unknown tenant".
- **Cause.** Only every fourth missed poll went on a stream, to one member at random, unless that member's own stream
  had answered. No poll cast doubt on a void ticket. And a revocation makes a client start over, which dropped its
  cluster unless it had returned a value. Without a cluster it does not poll.
- **Fix.** While members answer only on streams, each poll goes on one, and moves to the next member after a miss, as
  under `WithStreamsOnly` (`core/client/locate.go`). A client remembers that when it starts over. The fourth missed poll
  also asks for a new ticket. An "unknown tenant" that the client believes binds it to its cluster, as a value does.
- **Cost.** An idle client without UDP keeps one stream open, and dials every 2 s in an outage of the store. Under TLS,
  any idle client then tries for a ticket every 9 s.
- **Tests.** `TestIdleClientWithoutUDPFollowsAChangeThoughItsMemberIsGone`,
  `TestIdleClientDoubtsItsTicketWhenPollsGoUnanswered`,
  `TestClientThatKnowsOnlyOfAnUnknownTenantKeepsItsClusterWhenItStartsOver`.
- **Still open.** When datagrams stop working, the first stream or ticket still comes only with the fourth poll. An
  outage looks the same, and quicker handshakes by every idle client would add to [the crowd](crowd-under-tls.md)
  when it ends. Left to try: a member that cannot read a ticket could say so, in a reply no larger than the request.
  `TestIdleClientFollowsAChangeJustAfterItsDatagramsHaveStoppedWorking` is expected to fail.
