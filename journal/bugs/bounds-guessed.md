# The store gave bounds that it did not know

Date: 2027-01-09. Found by a review of the known issues, and an independent test of upgrades, at e7d5cee1 (R84, UP2).

- **How it showed.** A store that had gone back gave too low a `max` if no server answered it in 0.25 s. For half a
  second after a finalize, `min` was 0.
- **Cause.** `answerBounds` took a missing mark for a good one, and a group that had not reported for one at zero.
- **Fix.** It refuses in both cases, and the client retries. It waits as long for a mark as the longest lease, and
  passes over one that has no signature.
- **Cost.** There are no bounds while every server is down.
- **Test.** `TestRestoredStoreGuessesNoMaximumWhileEveryServerIsDown`,
  `TestReleasedClusterGivesARealMinimumOnceFinalized`.
