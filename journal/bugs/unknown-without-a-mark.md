# A store that had gone back called a lost tenant unknown, though its servers knew better

Date: 2027-01-09. Found by a review of the known issues (R84).

- **How it showed.** Every member resumed from a snapshot of its memory. Until a server showed its mark, they agreed
  that a tenant which had been created since was unknown.
- **Fix.** Before it says so, a member fetches a server's mark, as it does [for the bounds](bounds-guessed.md), and
  refuses if it lacks that entry. It does so only once a read has found the tenant missing, so no request for a tenant
  that exists takes a further step, even at a member that lags.
- **Cost.** "Unknown tenant" takes a round trip to a server more, and up to 3 s if every server has just died.
- **Not taken.** To refuse while no server runs, as the bounds do. A mistyped tenant would then time out, and the
  agent's `/readyz` learns from this very answer that the cluster has no servers.
- **Tests.** `TestRestoredStoreCallsNoLostTenantUnknownBeforeItHalts`,
  `TestStoreSaysThatATenantIsUnknownThoughItsServersAreDown`, and the rule `denied` in `spec/marks.pml`.
