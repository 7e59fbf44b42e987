# A command that could not be saved stopped clients under TLS

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four were full, and an operator revoked a key or changed the members. Go clients and
  agents then got no timestamp until a disk was mended.
- **Cause.** Clients need a member that knows all the revoked keys, and a member learns that by
  [a read](reads-behind-uncommitted-entries.md). Half of the disks held the command, so every majority showed it,
  and the read waited for it to be committed. It may not assume that the command is lost: a member that was restored
  from a snapshot of its memory may have forgotten committing it.
- **Fix.** The read passes over such an entry, if it must, with an answer that is right either way.
  - It counts a revocation's keys as revoked. The member refuses them, and tells the other processes as usual.
  - Behind a change of members, it also needs *enough* of the new members to have saved nothing more: so many that they
    share two with each of their majorities. A newcomer is asked too.
- **Why it is safe.** Take the first committed entry that the read lacks. Every earlier one is in the reader's log, so
  the members that committed it are the catalog's, or those of a change that the read passed over. One of them has
  answered that it saved no such entry, which is a contradiction. If the change made the store odd, two have, so one
  restored member is outvoted. A member with an old disk answers no read until it has joined, and a read passes over no
  restart. No clock is involved. `spec/reads.pml` models the rules.
- **Cost.** A revocation can take effect though its command fails. If its entry is then lost, or the list is full, the
  key is refused only until every process has restarted, so repeat the command. If the key is a primary's, its groups
  wait for the disks, since nothing can fail over.
- **Test.** `TestRevokedKeysAreConfirmedThoughAChangeOfMembersIsStuck`,
  `TestReadsEndThoughHalfOfTheDisksHoldAStuckCommand`, `TestReadBehindAStuckAdditionAsksTheNewcomer`,
  `TestRestoredLeaderConfirmsNoStaleKeysBehindAChangeOfMembers`, and on real processes
  `TestStuckRevocationStopsOnlyTheThief`. `TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys` now looks for the key in
  all that the read returns, and not in the catalog alone.
- **Left over.** Clients still stopped if a removal was stuck and another member was dead: see
  [the next fix](stuck-removal-and-a-dead-member.md).
