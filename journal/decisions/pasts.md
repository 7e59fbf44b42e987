# A cell takes over another's pasts before it stops asking that one

Date: 2027-01-10. The models are [pasts.pml](../../spec/pasts.pml) and [doubts.pml](../../spec/doubts.pml).
[A later decision](silent-cell-is-lost.md) supersedes what this says of a cell that is emptied and then silent.

- **Problem.** Only the cell that deleted an ID knew how far it had got. A create asked that cell, so the ID went back an hour whenever the
  answer was out of reach: the cell was retired, restored, silent or lost. Retiring had no protocol at all.
- **Choice.** A create still asks every cell. Each answer now also bounds the IDs that the cell has no record of. A cell that is removed first
  hands over its offsets and deletions, and must be empty. For one that cannot, the others keep a summary of its advances.
- **Deciding figure.** The first model has 1,689,315 states, takes 5 s, and needs each of its ten rules. Without four of them it gives the four
  worst finds of the test of cells: a racing create, a retired cell's deletions, tenants in no cell, and a restore's advance that names no tenant.

`TestAnyLifeOfAnIDAcrossCellsKeepsItsOrder` gives three real catalogs random commands, restores, retirements and losses, one at a time. 1,500 seeds passed.
The test of cells' own load, on real processes, had no wrong answer under 19 faults, or under 13 with restores.

## Options

| for | option | verdict |
|---|---|---|
| all | Each cell gets a range of IDs | It would delete about 870 lines, and break the cells that overlap today. |
| retiring | Copy every offset to every cell, all the time | Up to 2 million rows for each cell. In the archive they would reach servers' files, and hold each cell's restore to the others' advances. |
| retiring | One bound for the whole cell | One tenant that is years ahead would put every new tenant there, and only 100,000 can be. |
| retiring | Take the pasts at `cell remove` alone | Then a cell must run until the last removal, though the guide let it be switched off first. |
| retiring | **Take them then, and when `transfer --all` has emptied the cell** | Chosen. The cell's next create, or any tenant that goes there, voids that. |
| restore | Refuse each new ID elsewhere without `--above` | Safe, and what version 5 does. It stops a control plane for as long as the advance. |
| restore | Raise every cell's least offset | It moves the tenants of healthy cells, for good. |
| restore | **A fixed bound: the watermark plus the least offset** | Chosen. The clock passes it, and new tenants are then no longer touched. |
| restore | Raise the create's own `--above` | That changes the command's digest between attempts. An entry before the create sets the offset instead. |
| silence | Refuse `--force` if the cell has any advance | It ends the documented way to create during an outage. |
| silence | **The first and last advanced ID, and the highest offset, in each header** | Chosen. It is 24 bytes, and with random IDs it covers nearly all. |
| forgetting | Record a move for every new ID | With random IDs, that takes two thirds of a cluster's room. |
| forgetting | **A restored cell asks which of its IDs another is alone with** | Chosen. It takes one call for each 4,096 tenants, before it serves. |

## Wrong guesses

- The model's first counterexample was of the new rules. A create that stops waiting for a cell, once that is removed, misses a tenant that has
  meanwhile gone from there to a cell that it has asked already.
- So was its second. A restored cell that is still asking says truly that its backup lacks an ID, and then learns that the tenant has arrived. The
  source used to object, but it may now be removed. Such a cell counts as silent.
- With any cell retiring and any backup, the search passed 22 million states and 2 GB. Only the first cell retires now, and the restore comes before that.
- To drop a restored tenant because another cell has its ID "in use" would lose one whose ID is only reserved there, or has a forced namesake.
- `omitzero` does not omit a struct that is encoded as an array. Two new fields reached logs of version 5, and 0.4.0 then could not start on them.
  A run of three cells of mixed builds found that. The test of released formats now does.
- We took the cell's next probe for proof of every new tenant, and a lost cell's summary for something that one number
  could pass on. A test of the fixes found both wrong. Headers now carry a count of gains, and the summaries: see
  [losses.pml](../../spec/losses.pml). A flag for "has tenants" was rejected, since a late header would undo a
  hand-over, and a tenant that came and went would not show.

## What it costs

- `cell remove` needs `--force` for a cell that has tenants, is silent without having been emptied, or runs 0.4.0.
- A dry run of a create, a repeated delete and a repeated transfer ask the other cells, and so fail or wait while one is down.
- After a restore with an advance that names no tenant, new tenants of every cell take an offset until the clock has passed that value. A cell has room
  for 100,000. The bound moves on if the restored cell deletes 200,000 tenants meanwhile.
- To take over 100,000 offsets and 200,000 deletions took the two catalogs 180 ms, once, without a network. One page took 16 ms with 100,000 live offsets.
  Those deletions push out the cell's own oldest records. The restore's further calls were not timed.
- **The code for cells has grown from 4,145 lines to 5,312.** Nothing could be deleted: probes, comparisons and vouching are what keeps overlapping IDs
  working, and the catalog keeps every old rule for its logs. About half of the growth is the retirement, which had no code.

## What is left

- A backup from before the first link, restored where nothing remembers that link, serves tenants that have left. Every restore would have to ask its
  operator whether there were cells. A store that goes back to before its first link is in the same place.
- A tenant that has left waits while its destination is down. The source cannot tell a lost call from a lost answer, so to take it back could serve it twice.
  A batch still waits for its slowest fence, which a failover bounds.
- Records of moves are never dropped. One that is dropped restarts its ID's numbers, and a third cell's older record would then outrank the living
  tenant in a restore, and delete it. To drop them safely takes a round of all cells, which was not built.
- If a forced create, or a create that has been deleted again, follows a forgotten deletion, a restore from before both brings the old tenant back.
- A lost cell's summary lacks its last moment, and allows nothing for a clock that was ahead.
