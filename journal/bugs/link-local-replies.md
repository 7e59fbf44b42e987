# A reply to a link-local address left by the wrong link

Date: 2027-01-09. Found by a review (V9).

- **How it showed.** On a machine with two links, a client at a link-local IPv6 address on one of them got no reply.
- **Cause.** The batched socket dropped an address's interface, both when it read and when it sent.
- **Fix.** It keeps the interface, as the address's zone.
- **Cost.** A look-up in a map for each such datagram.
- **Test.** `TestALinkLocalPeerIsReachedOnItsOwnLink`.
