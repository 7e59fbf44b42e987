# A closed tunnel could deliver its stream again

Date: 2027-01-06. Found by an independent review.

- **How it showed.** Only in a test. Late copies of a closed [tunnel's](service-needed-tcp.md) packets made a new tunnel, which
  delivered the same bytes again. Under TLS the handshake would fail. Without it, a peer's messages or a forwarder's requests
  would arrive twice. The answers go to a closed socket, and no wrong timestamp is known to follow. But TCP never does this.
- **Cause.** A cookie is good for up to 20 s, the listener forgets a closed tunnel, and every tunnel numbered its segments from zero.
- **Fix.** The accepting side picks the caller's first number at random, as in TCP. Old segments fall outside the new window.
- **Cost.** The protocol has changed: a caller must take its first number from the answer to its opening. A copy of an opening
  still makes an empty tunnel, which is closed after 5 s.
- **Test.** `TestLateCopiesOfAClosedTunnelsPacketsDeliverNothing`, in `./internal/base/tunnel`.
