# A client that had not been served lost its members

Date: 2027-01-09. Known as M27 and M29. An independent record of clients' requests showed the first again (RC7).

- **How it showed.** A program dialled, and made its first call after every member had been replaced. It was never
  served. Nor was one that had learned of the new members, and then heard of a revocation before its first value.
- **Cause.** A client followed the members only once it was bound to a cluster. It polled from its first answer on, and
  without a cluster it started over from the configured addresses.
- **Fix.** Where to ask no longer depends on which cluster is chosen. The client polls from `Dial` on, and keeps the
  learned addresses when it starts over. The configured addresses still choose the cluster, at the first call. An idle
  client never settles for a cluster because the others are silent. A poll may name no tenant, and any certificate may
  send that one; members of 0.2.0 refuse it from a limited certificate.
- **Cost.** A client that is never called sends a datagram every 2 s, and under TLS fetches a ticket.
- **A regression of that,** found by an independent test (XK5). A client that was never called missed a restore at the
  configured addresses, once the members had left them. Until it is bound to a cluster, it now asks there too whenever
  the learned addresses are silent: `TestClientThatWasNeverCalledReturnsToItsConfiguredAddresses`.
- **Still open** (XK5). With aliases of which one is silent, an idle client chooses no cluster. If it did, it could follow
  a stranger in any outage of its own members, and give wrong answers long after their return.
- **Tried and undone.** An idle client followed the likeliest cluster, and chose afresh at its first call. An independent
  test then had five clients of five take a stranger's value, since their first call met a stall (YC1):
  `TestClientThatWasNeverCalledFollowsNoStranger`.
- **Not changed.** A stream at the second lost poll would mend M26. But every idle client would then make a handshake at
  each stall of the store of under a second, and crowds of handshakes already miss the 10 s (K22).
- **Tests.** `TestClientThatWasNeverCalledOutlivesEveryMemberThatItWasGiven` and its sibling under TLS,
  `TestUnservedClientKeepsTheLiveMembersWhenItsFirstIsRevoked`, `TestPollsBindNoClientThatWasNeverCalled` and
  `TestIdleClientSettlesForNoStrangerWhileItsOwnMembersAreSilent`.
