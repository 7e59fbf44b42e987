# Members with slow disks split the vote again and again

Date: 2027-01-09. Found by a seeded run, once its links [added the whole 25 ms](../decisions/judges-of-seeded-runs.md).

- **How it showed.** Four of six members restarted the store, with 100 ms added to each sync and 2% loss. Eight elections
  in a row failed, most of them to a split vote, and nobody was served in 10 s.
- **Cause.** Members take turns to campaign, but each times its turn by its own last sync. Slow syncs vary by more than
  a turn. Two members then asked for pre-votes within one round trip, and each granted the other's.
- **Fix.** Once an election has failed, a member that has just asked for pre-votes ignores the request of a rival with
  the same log and a higher ID. That only drops a message, which the models already allow.
- **Cost.** If that member cannot win either, the rival has lost a turn.
- **What is left.** The first election can still split, and a lost vote still costs a term.
- **Test.** `TestFarMembersWithSlowDisksSplitNoVoteAfterAFailedElection`. It was not tried on real processes.

**A second case,** on 2027-01-10, under one seed of 72. The member ignored rivals for as long as its own last save had
taken, 96 ms. But one answer to its request waited behind another member's save, and that member's had been taking
137 ms. A rival's request came after 102 ms, and was granted. The wait is now as long as a majority's saves take, if that
is longer. That seed then passed, as did 39 more, which is too few to show a lower rate. The wait still leaves out the
round trip between members that count as near, so a split remains possible, and costs one term.

The longer wait [does not slow a starved majority](../decisions/catalog-at-scale.md#a-starved-bare-majority).
