# A server that had been down vouched for old copies

Date: 2027-01-09. Found by an independent test of the store (XS2).

- **How it showed.** One server was down from before the members' directories were copied. After an advance and a
  blackout, the copies were put back, and only that server had its file. A tenant went back an hour.
- **Cause.** Any signed mark ended the wait, even that of a server which could know nothing of the lost time.
- **Fix.** It takes the marks of most of the servers that ran last, by the copy's own catalog. Those that stopped within
  10 s of the last count among them, so a cluster whose servers were stopped first needs no operator.
- **Not taken.** To demand one mark near the log's end would miss a server that stopped just as the copies were made.
- **Cost.** A store that is moved by copying needs an operator if half of its servers lose their files or addresses.
- **What is left.** If most of those servers never ran again, or their files went back too, everything that starts is
  just as after a move of a stopped cluster, which must serve.
- **Tests.** `TestServerThatWasDownVouchesForNoOldCopy`,
  `TestMovedStoreNeedsNoOperatorThoughItsServersLeftFirstAndOneIsLost`, and the rule `most_marks` in `spec/copies.pml`.
