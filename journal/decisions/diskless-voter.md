# One member may vote without its disk

Date: 2027-01-09

- **Problem.** One disk hangs, and then a zone is lost. Four members of six are up, but only three can save, so nothing
  fails over. An independent check saw 40 of 120 tenants go unserved (D240).
- **Choice.** A majority of disks records that the member may vote from memory. A restart that finds the record does not
  count on that member's disk. The leader narrows or withdraws the record whenever it can, so that few restarts wait.
- **Deciding result.** In that check the longest wait fell from 32.5 s, which was the end of the run, to 0.1 s.
  [The model](../../spec/diskless.pml) loses no entry though another disk is old, so no promise of order is weaker.

## The designs

Member X has the bad disk, and acknowledges entries from memory.

| design | result |
|---|---|
| X does so whenever it is needed. | A duplicate, after a blackout with one old disk: `spec/check diskless record_first`. |
| A majority of disks first records that X may. | The same: `spec/check diskless written_off`. |
| Also, a restart that finds the record does not count X's disk. | Safe. But to reboot X while the zone is down stops all service, and that used to be the cure. |
| Also, half of the members are enough if none of them has stopped. | Not safe, by reading, if one of that half was restored from a snapshot of its memory. |
| **Instead, the leader records the savers, or withdraws the record of a member that is gone.** | Safe, and X can be rebooted. |
| To remove X. | Not modelled. Five members need four, as six do. |

The third was modelled first, and left unbuilt for its price. The savers are the rest of a bare majority. X's
acknowledgement counts only for what they have all saved, so any two of them stand in for its disk.

## The price

- A disk fails and is recorded. A blackout follows, which mends the disk, and a minority stays down. A majority is up with
  good disks, and must not restart, since it cannot tell that none is old. That is D241. It takes one fault more than
  D240 did, and an operator can end the wait.
- While there are savers, an acknowledgement that overtakes theirs is repeated at the next Raft heartbeat, 30 ms later.
- X keeps the catalog as it was when its disk failed, beside the present one, in case its shell must write a new file.

## What else counts on X's disk

- **A provisional member** grants to no server that its own log dismisses. If it was diskless, it takes the latest log of
  a majority for its own: `spec/check provisional others_log`.
- **An era** must be remembered by a majority, so X skips no save of a restart.
- **An empty member** does not count a written-off disk toward the half or majority whose log it copies.
- **A change of members** does not count X as having saved it. X is like a member whose disk is absent from every restart. The
  change drops the savers. The simulator checks this and the last two, and no model does.

## What stays open

If the zone is lost first, no majority of disks can save the record, and the first row of the table applies. D39, D41, D68 and
the rest of D37 need a second disk that saves nothing, or come before the record. D63 needs fewer syncs in a row.

## Wrong guesses

X was first to hold back its own steps until the savers had caught up. An entry that only X had received would then have
blocked its vote for good. So the leader limits the acknowledgement instead.
