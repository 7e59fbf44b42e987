# An abandoned change undid a later one

Date: 2027-01-10. Found by a lead from the test of clients and connectors.

- **How it showed.** A caller sent a limit and closed its connection at once, while the store's leader was paused. Its
  next limit got 200, and was then replaced by the first, for most of nine tenants in each try.
- **Cause.** A close within 20 ms is taken for a half-close, so the call went on for 1 s. Each new attempt read a new
  position, which is all that keeps a late command from taking effect.
- **Fix.** On a Unix socket the kernel tells the two apart, and the call ends at once. At a port, the agent looks the
  caller's socket up after those 20 ms. And it makes each tenant's changes one at a time, in the order of their arrival.
- **Cost.** Changes of one tenant no longer overlap in one agent.
- **What remains.** Behind a proxy that passes a close on as a half-close, only that order protects, and so only the
  changes that go through the same agent.
- **Tests.** `TestAbandonedChangeUndoesNoLaterOne`.
