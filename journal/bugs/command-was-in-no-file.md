# A command was confirmed before any server had saved it

Date: 2027-01-09. Found by a review of the known issues (R5, R84).

- **How it showed.** Power failed just as a tenant's creation was confirmed, and the members returned with old disks.
  Every server had its file, yet none objected, and the tenant was unknown. Only [an advance](advance-was-in-no-file.md)
  waited.
- **Fix.** From cluster version 5 the leader holds a success, also a repeat's, until most live servers say that they
  have saved a mark of the command. It asks in rounds, which commands share. A server fetches that mark from the leader,
  and saves it at once, not at its next tick. Rounds begin 1 ms apart for each server, and 0.1 s apart at most.
- **Cost.** Before and after, alternately, on four cores of a busy machine. The stream is
  `tso-lab bench tenants --secure --servers 6 --groups 2000 --tenants 40000 --duration 10s`, which uses up those cores.

  | | before | after |
  |---|---|---|
  | median of 100 `tso tenant create` in a row, with 3 servers, ms | 17.9, 18.2, 19.0 | 19.5, 19.9, 20.9 |
  | creations a second, of 1,000 offered, beside as many deletions | 990, 991, 985 | 989, 990, 989 |
  | median from a creation to its first timestamp in that stream, ms | 50, 43, 52 | 89, 74, 62 |
  | its p99 | 114, 113, 145 | 176, 162, 130 |
  | p99 of other tenants' requests meanwhile, ms | 29, 23, 27 | 39, 33, 27 |

  A server whose disk syncs slowly adds that sync to a command. With 100 servers or more, one caller can give ten
  commands a second; a list of tenants, or several callers, are not held to that. No such fleet was measured.
  A lone caller's rounds [have since come closer](../decisions/catalog-at-scale.md#one-callers-commands).
- **Not taken.** To wait half a second for every command while most servers cannot save, as an advance does. A fleet
  with read-only disks would slow a script to two commands a second. So nothing waits while a round is overdue.
- **A mistake on the way.** The mark now often overtakes the command's delta. A store without groups writes no later
  entry, so a revoked key never reached the file, which was rewritten only for a new mark.
  `TestRevocationOutlivesEveryDiskAndEveryProcess` caught that. A server now renews its mark after each change of its
  view, and saves it if the keys or members differ. So a key can reach the file 0.2 s after its command's mark.
- **Two scenarios held only by their seed,** which the new messages sent another way.
  `TestRenewalThatIsSlowButInTimeCounts` held every call to one slow round, and failed under 4 seeds of 40 with this
  change and without it. A call can wait for its client's earlier request, and then for a round of its own. That limit
  is now in `TestCallerWaitsForOneSlowRoundAtMost`, whose calls do not overlap, and which passed under 60 seeds of 60.
  `TestMemberWhoseAdvanceASnapshotReplacesHaltsTheStore` raced heartbeats against a snapshot, and had a second path for
  other seeds. It now holds back the followers' messages, and took the snapshot under 12 seeds of 12.
- **Tests.** `TestCommandIsConfirmedOnlyOnceMostServersHaveSavedIt`,
  `TestOldDisksCallNoTenantUnknownThoughPowerFailsJustAsItIsCreated`,
  `TestServersThatCannotSaveHoldUpOnlyTheFirstCommand`, and the rules `confirms` and `this_round` in `spec/saved.pml`.
