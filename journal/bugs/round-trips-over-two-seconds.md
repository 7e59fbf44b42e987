# A client whose round trips all take over 2 s is never served

Date: 2027-01-09. Found by an independent test of the cluster under faults.

- **How it showed.** On such a path every call of a Go client timed out.
- **Cause.** The client gives up a request after `ReplyLife`, and uses a later reply only to measure the path.
- **Fix, in part.** [Behind a long queue a reply is now good for 4 s](quiet-clients-fed-an-overload.md), so a client that
  has its routes is served by UDP. The rest is **open,** as P330.
- **Cost.** See that entry.
- **Tests.** `TestClientIsServedThoughEachRoundTripTakesOverTwoSeconds` passes.
  `TestClientIsServedThoughEachRoundTripTakesOverFourSeconds` is expected to fail.
