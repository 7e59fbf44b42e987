# A fast clock dropped a revocation

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A server's wall clock was ten days fast when it started, or when a client's certificate of 24 hours
  was revoked. Once the clock was put right, the server served that client, though the key was in its `revoked.crt`.
- **Cause.** `Revocations.Add` skipped an entry that had expired by the local clock, and nothing offered it again. The
  catalog likewise dropped such entries at every revocation, by the store's time, and a member left them out of its
  answers to clients' checks.
- **Fix.** All keep expired entries until the list is full. A process then drops the oldest first, so that lists which
  are passed around come to agree.
- **Cost.** A list no longer shrinks until it has 4,096 keys, and is sent whole at each change. The rule of the catalog
  has changed. A list that is full can still lose entries to a fast clock.
- **Tests.** `TestRevocationThatArrivesWhileTheClockIsFastIsKept` and `TestFullListTakesNoDroppedEntryForNews`, in
  `./internal/auth/trust`; `TestMemberWithAFastClockTellsClientsOfEveryRevokedKey`, in `./internal/auth/ticket`; and
  `TestRevokedKeysOutliveAStoreWhoseTimeIsAhead`, in `./internal/core/catalog`.

**Later, 2027-01-08.** A full list now loses nothing to a fast clock either:
see [safer-defaults.md](../decisions/safer-defaults.md).
