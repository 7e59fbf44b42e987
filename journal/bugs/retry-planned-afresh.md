# A create ran twice, and undid a confirmed delete

Date: 2027-01-09. Found by independent tests of the operator's tools and of the servers (OP5, SV4). A review of the
known issues listed the finalize and the full cluster (J16).

- **How it showed.** With no fault, a fifth of the deletes that met a `create --above` were undone by it. A create that
  met a merge was refused, and had made its tenant. A retry after many other commands took its own work for another's
  (O140), and so did one across a finalize. An abandoned create left an offset and no tenant if the cluster filled up.
- **Cause.** The first attempt only announced offsets. The caller's retry finished the command, and was planned against
  whatever the catalog then held. A record was dropped along with its list of tenants.
- **Fix.** [The store carries the command](../decisions/carried-commands.md). Below version 4 the leader proposes only
  what is left of it.
- **Cost.** Below version 4 a retry after 16,384 commands, or 200,000 named tenants, is still planned afresh, and a
  waiting create holds no place. At version 2 the leader needs the command's event, and a sender of this release.
- **Test.** `TestRetryOfACreateAboveUndoesNoLaterCommand`, `TestARetryIsKnownThoughManyCommandsCameBetween`,
  `TestConcurrentCommandsFollowASequentialModel`, and the rest of `core/catalog/carried_test.go`.
