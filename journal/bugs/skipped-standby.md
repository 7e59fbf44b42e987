# A client never asked the only standby in its reach

Date: 2027-01-10. Found by CI, in `TestServerThatMissedAChangeOfMembersStillForwardsForAClientThatKnowsIt`, under all four seeds.
It was in no release.

- **Cause.** To leave a sick successor sooner, a copy skipped any standby that had been ousted. But such a server still forwards.
  After a second the store gave a route without it, and the client never asked it again.
- **Wrong guess.** To skip it only in a wait's first second failed as before, for that reason.
- **Fix.** Only the first copy skips it.

The same run hung in `TestALinkLocalPeerIsReachedOnItsOwnLink`. The test's second link had a failed neighbour entry for its own
address, and its packet had never arrived. The kernel adds an IPv6 address's local route from a work queue, so most likely the test
had sent before that. It now waits for the route. The hang was not reproduced.
