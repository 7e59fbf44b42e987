# A file from fast clocks made a server a witness against its own cluster

Date: 2027-01-10. Found by the check of recovery, and listed by the review of known bugs (KN8).

- **How it showed.** By reading, and then in a unit test. Release 0.3.0 had saved a file of a cluster whose clocks were
  ahead, and that cluster was restored. A server of the new cluster that stayed down until the clocks had passed the old
  file then refused its own cluster, and two such servers would halt it.
- **Cause.** Such a file has no descent, so only dates ordered it, and its dates were the later.
- **Fix.** A server that is in a cluster records that this has outlived each ancestor whose file has no descent. Dates
  no longer decide between the two.
- **Cost.** None.
- **Test.** `TestFileFromTheFutureStandsAgainstNoDescendantThatTheServerHasSinceBeenIn`.
