# A restore's bound came back at each restart of its store

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** Long after the clock had passed an `--advanced-to` that named no tenant, a restart of that store,
  or `transfer --all` in another cell, put other cells' new tenants ahead again (VC5).
- **Cause.** The bound was the watermark plus the least offset. A restart and a taking over of pasts both raise the
  watermark, though they forget no tenant.
- **Fix.** The catalog keeps the watermark as it was before such rises. Dropped records of deletions still raise that,
  and an overrule resets it.
- **Cost.** One field of the catalog. Below cluster version 6 the bound still moves.
- **Tests.** `TestRestoresBoundStaysWhereItIs`, `TestRestoresBoundCoversTheDeletionsThatAreDroppedAfterARestart`.
