# A removal that could not be saved stopped clients under TLS, if another member was dead

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four were full, and an operator removed one of those members. The other then died.
  Three members were up, but Go clients and agents got no timestamp, and `tso backup` failed.
- **Cause.** Both need a read, and [a read behind a change of members](reads-behind-a-stuck-command.md) asked enough
  of the new members, which is all three. It had to: the leader might be a copy, restored from a snapshot of its memory,
  whose original had committed the removal, and then revoked a key with the dead member alone.
- **Fix.** That history can no longer happen, so the read need not allow for it (`core/store/reads.go`).
  - After a removal, a leader proposes no revocation of keys until a majority of the earlier members have applied it.
  - Each answer to a read says how far its member has applied the log. If a majority has not applied a removal, the
    read passes over it without asking the new members.
- **Why it is safe.** The two majorities share two members, so a restored one is outvoted. `spec/reads.pml` models both
  rules, and fails without either. A backup must hold every confirmed command, and needs no such wait: a command after
  the removal is confirmed only once enough of the new members have saved it, and two of those have answered the read.
- **Cost.** A new field in the answer to a read. A revocation waits for one heartbeat after a removal. It waits longer
  if the removed member is dead, and another dies before it hears that the removal is committed. The command then says
  so, and goes on once either is back or is named with `--destroyed`. Other commands pass it.
- **Test.** `TestRevokedKeysAreConfirmedThoughARemovalIsStuckAndAnotherMemberIsDead`,
  `TestRestoredLeaderConfirmsNoStaleKeysBehindARemovalThatFewHaveApplied`,
  `TestRevocationThatWaitsForARemovalToSpreadHoldsUpNoOtherCommand`, and on real processes
  `TestStuckRemovalStopsNoClientThoughAnotherMemberIsDead`.
- **Still open.** An independent tester showed the same for a stuck addition, once the newcomer and one other member are
  dead. Left to try: the same two rules, with the newcomer left out of the count of members that have applied the change.
  `TestRevokedKeysAreConfirmedThoughAnAdditionIsStuckAndTheNewcomerIsDead` is expected to fail.
