# An independent check of cells

Date: 2027-01-10. It was made on real processes, by a reader who wrote none of the code. The designs are in [cells.md](cells.md)
and [callers-follow.md](callers-follow.md).

- **Problem.** The simulator's faults reach neither transfers nor the router.
- **Result.** Transfers kept every promise under faults. Six ways to a wrong answer were found around them, all by creations or restores.
- **Deciding figure.** 133 rounds of transfers under faults gave 1.16 million timestamps, of which none was a duplicate or went back.

## What was read

The protocol in `internal/core/cells`, the catalog's side of it, the router and its search, succession in the client, the agent's
search for a tenant's store, and the operator's notes. Findings 3 and 4 came from that reading.

## What was run

Each cell had four members and three servers. All shared five cores of a very busy machine. Two Go clients and an agent knew both
cells, and one more client knew each cell alone. Each value had to exceed all that any caller had received before its call began,
and every confirmed advance. Values that a client withheld counted as wrong. After each step, new clients asked each cell for every
tenant, and exactly one had to serve it. The agent's callers repeated a call that got 503. Tenants were advanced by 2.5 s to 400 days.

| run | result |
|---|---|
| 50 rounds with 24 tenants, 53 under TLS, and 30 with 1,200 tenants. Each has a transfer, a racing advance, and a cancellation or a fault. A leader, servers or a whole cell is killed or paused for up to 4 s, or a store is paused. A third of the commands have 40 to 340 ms to live. 44 faults came just as the source first said "moved". | Nothing wrong, and no error at a Go client of both cells. The longest wait was 5.0 s, with a store paused. Bounds held in the last two runs, which checked them. |
| The source or the destination is restored from before the moves, twice over. The source is restored from before the link. | Nothing wrong. Running callers were served within 0.2 s of the command's end. |
| The destination is lost while 21 tenants have left and not arrived. The source is backed up in that state, and then lost. Each is restored at new addresses. | Nothing wrong. The client that knew those addresses followed. |
| A drill beside the live cell, as a client's first or third cell, and then at the dead cell's addresses for 16 s. A real restore follows. | No caller took a value from the drill. All followed the restore. |
| 24 idle tenants are advanced by 0.5 s to an hour, moved to and fro, deleted, created and moved again. | Nothing wrong. |
| Three cells. Tenants go round them, and each cell is restored in turn from before that. | Each kept its cell and its order, and the one with a limit kept that. |

## What was found

Each but the second and fourth was seen to send a tenant back by an hour. In those, two cells served one tenant.

1. **Both cells are made by `tso init --tenants 10`.** The manual forbids that, but `tso cell add` links them in silence, and the
   status says "All is well". Two of four new agents took the other cell's tenant, and a stall of 0.4 s made running agents ask it.
2. **Two managing agents with different `--store` create one new ID at once.** Both cells created it in 4 tries of 10. The manual
   recommended agents as a way to keep IDs apart.
3. **A managing agent creates a deleted tenant in the wrong cell.** It looks for a record of the deletion, which no backup holds, and
   which was gone after 250,000 more deletions. The tenant's offset is still in its old cell, where a creation is right.
4. **A backup has the other cell as removed, and they are linked again afterwards.** A restore at new addresses asked nobody, though a
   note named that cell. This is mended, and the case was run again. A cell that has really been retired still holds up no restore.
5. **Both cells are restored from before a move, and the tenant was advanced at the destination.** Each restore was truly told of its
   own cluster's advances, and the source served the tenant without its offset. With the advance given to both, it is right.
6. **The source is emptied and retired, and the destination is restored from before the arrival.** A tenant that is then created
   again lacks the offset that it had brought along. The destination had logged that arrival as an advance.

Cases 5 and 6 have since been [mended](../bugs/forgotten-moves.md), and [case 1](common-ids.md) no longer needs a refusal.

## Not tested

Clocks that differ between cells, partitions, lost packets, separate authorities, old disks during a transfer, callers of
release 0.3.0, and the agent's protocols other than HTTP.
