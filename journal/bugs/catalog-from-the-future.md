# The simulator restored a member with a catalog from its future

Date: 2027-01-09. Found in two of 20,000 fresh seeds, at b471386e. **The fault was the simulator's.**

- **How it showed.** In seed 9640638375380, two members' catalogs differed at entry 47. In 9640638356609, Raft panicked
  with `state.commit 51 is out of range [50, 50]`. Both had restored one member from snapshots of its memory, and then
  restarted the store.
- **Wrong guess.** That a restart had let two clones write under one term and index, past the
  reservations of `core/store/reserve`. But the members' logs were equal. Printing each member's applied entry beside
  the end of its log showed a member that had applied entry 45 of a log that ended at 42.
- **Cause.** The simulator records a member's memory by reflection, which cannot see what a closure has captured. Both
  snapshots were taken while the member saved a Raft snapshot from its leader, and the catalog of that was held only by
  the function that waited for the save. The original then put that catalog in use, and applied entries to it. The copy
  was given it as the original had left it. In the first seed, it applied entries 43 to 45 a second time. In the second,
  it began a restart with a commit index taken from that catalog. A real snapshot of a machine holds all its memory, so
  neither can happen outside the simulator.
- **Proof.** In b471386e, a field that only points at that catalog makes both seeds pass. Each run is the same as before,
  line for line, until the copy ends its save: at 11.093 s in the first, and 3.908 s in the second.
- **Fix.** The queue of writes holds the catalog in a field. The simulator had known of this blind spot for a member that
  saves a whole log, and took no snapshots then. It now takes those too. No rule of the protocol has changed, so no model
  has.
- **Why it took so long to show.** Nothing objected to an entry that was applied twice, and the catalogs were compared a
  second later. A member now panics if an entry does not follow its catalog's last, or if a catalog is not of the log that
  came with it.
- **Cost.** A comparison for each entry.
- **Tests.** `TestMemberRestoredIntoASaveAppliesEachEntryOnce` and `TestMemberRestoredIntoASaveHelpsToRestartTheStore`.
  `tso-lab sim --restores` searches such runs.

## The search that followed

`--restores` keeps restoring one member while the store restarts, and takes snapshots in the middle of its elections and saves.
With the simulator's fault put back, 29 of 300 such runs failed, and 1 of 300 ordinary runs. `--failed-disk` can be added.
In 13,300 runs, and 1,300 with a failed disk, no members parted and no answer was wrong. Three runs failed otherwise:

| seed | what failed | cause |
|---|---|---|
| 3998 | "ignored witness" | The judge. A candidate was restored to the moment at which it had all votes but its own. The copy won that term again, with the same log, and the judge held what the original had since committed against it. An election is now judged once. Test: `TestCandidateRestoredIntoItsVoteUndoesNothingOfItsOwnTerm`. |
| 68, with `--failed-disk` | "no service" | The judge. A diskless member was restored, found that out, and left Raft just after another member was cut off. Its memory was the only copy of what it had acknowledged, so the store waited for a third disk, as in D241. The judge knew of that only for a process that had stopped. |
| 7700002234 | "no service" | [The product](empty-member-beside-a-cut-leader.md). |

The longest waits in the other runs were 9.92 s and 9.73 s, in seeds 7700004630 and 7700002940 at 77dd233e. In each, a restart of the store was
followed by primaries that were cut off. They were not traced further.
