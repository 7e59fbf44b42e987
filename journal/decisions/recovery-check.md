# An independent check of the fixes to recovery

Date: 2027-01-09

The changes since release 0.3.0 were read, and tried on real processes, by someone who had written none of them. Three
ways to send a tenant back were left, and two ways to halt a live cluster. All five involve files or members of 0.3.0,
and the servers' ancestry. Four are fixed. Ordinary faults and rolling upgrades gave no wrong answer.

## What was promised

1. No duplicate and no step back, a true "unknown tenant", and a confirmed command that stays done.
2. A server joins no cluster that its files show to be replaced, even with `--cluster`. A drill, an abandoned restore or
   an upgrade halts no live cluster. An operator can return to a replaced one.
3. A restore takes effect only on a fresh go-ahead, and never beside an old member that answers.
4. No overrule, repeated or not, passes over a log that can be fetched.
5. From version 5 on, most servers' files have a command before it is confirmed.
6. Every release's disks open at version 4. This build changes nothing beside a running older cluster. A cluster of
   0.3.0 rolls forward under load, and back until it is finalized.
7. A Unix time in place of a timestamp, or a misspelt parameter, gets an error.

## What was found

In the first three, the old volumes are mounted again at the same addresses, and a tenant went back an hour.

| case | cause | fix |
|---|---|---|
| One backup is restored by 0.3.0, and again by this build. The servers are given the first one's ID. | With `--cluster` a server joined unasked, though its file of that cluster had no descent to compare. | It asks first, if another file could stand against the cluster. |
| The same without the ID, and the first one's members run 0.3.0. | Nobody told the descent, and the later file did not name its sibling. | The rule for files of 0.3.0, "later, at the same addresses", also applies if only the earlier file is one. |
| This build forms the new cluster. Its members are rolled back, and it is then restored. | The servers' files went on saying that it was empty. | A server that is told no descent forgets that. |
| A cluster's clocks jump an hour ahead. It is restored under 0.3.0, and upgraded. **The live cluster halted.** | The old cluster's files looked the later, by their dates and their marks. | A file whose mark is in the future stands against none of its cluster's descendants. |
| An operator returns to a replaced cluster, rolls back, and rolls forward. **It halted** once two servers had restarted. | 0.3.0 rewrites the file without the overrule. | **None.** The guide now gives the step. An overrule ends the halt. |

The tests are in `internal/core/server/ancestry_test.go`, and each failed before its fix. One more case failed only
there: a member with an empty disk told less of its cluster than the file had. `spec/ancestry.pml` has no files of
0.3.0, so it models none of this.

Two fixes for the last row were weighed, and not built. To trust the later of two files would lose the protection where
clocks were fast. To count a file that 0.3.0 has rewritten as a return would let two servers that once served the old
volumes by mistake halt the live cluster.

Still open, by reading: a server that stays down until real time has passed a fast file's mark is a false witness, as is
one whose fast file is of an unrelated cluster at the same addresses. Both need files of 0.3.0, and can be overruled.

## What held

| tried | result |
|---|---|
| Calls by Go, HTTP, gRPC and agents, and commands, under overlapping faults, with restores between. Three runs: TLS and mixed with 0.3.0 through two restores; six members; 16 servers, mixed. | 1,210,356 ranges, 220,860 "unknown tenant" and 15,399 confirmed commands, under 370 faults. None was wrong, and no server spoke against the live cluster. Waits were not judged. |
| A cluster that was restored twice, under TLS and load, rolled forward, back and forward, and finalized. With and without `--cluster`. | 301,900 calls, none wrong or failed. The longest took 93 ms. |
| A store of three, rolled likewise, finalized and made even. | Served after every step. |
| A restored cluster of 0.2.0, with old servers left running, two or three members upgraded, or 0.3.0 unfinalized. | Each side said why it waited. No tenant went back. |
| Disks and backups of 0.2.0 and of 0.3.0, with 50,001 tenants. | They open whole. |
| The old cluster starts 14 s into a restore's wait, while the command or the new store is paused, or its leader is killed. | Refused each time. |
| Restores between the builds, a repeat, an abandoned restore, a drill on the live cluster's servers, a return and its undoing. | Each went as the guide says. |
| 22 mixtures of old copies, fresh copies, originals, snapshots and empty disks, with every witness overruled. | The advance was never lost while a disk that had it was up. |
| A blackout at a create's confirmation, and then old disks, six times. | The tenant was never called unknown. |
| Unix times in four units, and misspelt or repeated parameters. | Refused, with the cause. |

Eight of those mixtures stayed down, and the seven that were tried on 0.3.0 did so there too. Six have too few disks, and
wait until their empty members are overruled, which brought up all five that were tried. In two, three old copies stand
beside a fresh one. `tso status` then comes from the fresh one, and names no copy. Only the others' logs and `/readyz` do.

After the last fix, one more record under TLS, mixed with 0.3.0, had 319,612 ranges and none wrong. 200 fresh seeds passed.

Not tried: clock faults but the one above, snapshots of memory, revocations, release 0.1.0, and the other libraries.

## Tests and judges that the changes altered

| what | verdict |
|---|---|
| `TestRestoreTakesNoEffectIfItsCallExpiredWhileTheMemberWasPaused` | Weaker: it passed though the restore ignored its wait's error. It now runs the whole step again. |
| `TestRenewalThatIsSlowButInTimeCounts` | Weaker: overlapping calls had no limit left but the 10 s. The old one of a single round is in no document, and 0.3.0 breaks it under 4 seeds of 40, where a call can wait behind its client's earlier request. They now have two rounds, under 60 seeds of 60. |
| A marked scenario that passes is skipped, and no longer fails. | Weaker, on purpose. CI lists it, but a stale known issue now fails nothing. |
| `judgeElection` passes over a restored copy that wins a term again. | As strict. The term and the log are those of an election that it has judged, and any other log still fails. |
| `disksSuffice` counts a restored diskless member as stopped. | It excuses more, as far as D241 now says. A restore loses the same memory as a stop, so to go on would be unsafe. It takes the member's own word that it has withdrawn, and has no scripted test. |
| `TestClientWithLargeCallsGivesUpTheRouteOfASecondStore` waits 10 ms more. | As strict. The wait is in its setup, and it fails unless the second store serves. |
| `TestMemberWhoseAdvanceASnapshotReplacesHaltsTheStore` | Stricter: it lost its second path. |
| Four restores give `--gone`, and five tests force a create. | As strict on answers. The paused cluster's test also demands the refusal. |
| The upgrade tests' older build is 0.3.0, and creates 12 h ahead. | As strict, but they now see no rule of the catalog differ between builds. The released logs still hold those. |
| Tests of serving below version 4, and of refusing to finalize an odd store, are gone. | So are their rules. No test now rolls a store of three; see above. |
