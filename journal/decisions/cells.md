# How a tenant moves between cells

Date: 2027-01-10. The model is [cells.pml](../../spec/cells.pml), and the code `internal/core/cells`.

- **Problem.** A move to another cluster took twelve steps and stopped the database. Clients then got a final "unknown tenant".
  A restore of the source from an older backup made both clusters serve the tenant.
- **Choice.** The destination reserves the ID, the source decides in one entry, and each cell keeps only the latest move that it
  knows. A restored cell asks every other before it serves.
- **Deciding figure.** No counterexample in 2.3 million states, with three cells and four offers or restores, nor, in the model's
  first form, in 34.8 million with five. Each of the 15 rules is needed.

## The protocol

A *move* has a number, a destination, the bound of the source's deletion, the tenant's offset there, and its limits.

1. The source records an offer, and goes on serving.
2. The destination reserves the ID, and says what the tenant's future group reads. It may refuse, and only now.
3. The source deletes the tenant and records the move, in one entry. There is no way back but another move.
4. The destination creates the tenant with that offset, and lifts its group above the bound.
5. The source notes that the move has arrived.

So a destination that is down or refuses stops nobody. One that fails between steps 3 and 4 stops that tenant until it returns,
which no protocol can avoid. A reservation ends with the move, or with the source's word that the offer has ended.

**Callers.** A cell that a tenant has left says where it went, for good. So "unknown" is true if the holder says that the tenant
is deleted, or if every cell knows nothing. A model of that had 4,641 states, and showed two further rules to be needless: that a
reserved ID answers "wait", and that a caller discounts ignorant cells after a word. It was too slight to keep.

## Options

| option | verdict |
|---|---|
| The destination decides, and the source resumes after a refusal | Not modelled. The tenant stops before it is known to be welcome, and the source needs a way back, which a restore could lose. |
| The destination draws a nonce, so that no cell need remember a tenant that has left | Not modelled. Restores and redirects need the record anyway, and its number makes repeats harmless. |
| The destination computes the offset on arrival | Wrong. Restored from before the arrival, it would compute a smaller one, and go below its own past. So the source fixes it. |
| A backup holds a move that has not arrived | Wrong, if an older backup has been restored meanwhile. It holds the tenant instead, and the restore asks. |

## What the model found

The first design asked each cell once, and took the highest number. It failed four times.

| trace | remedy |
|---|---|
| A third cell learns of a move that has not arrived, and tells the restored source. Nobody serves. | At first, to tell only the destination. The last remedy made that needless. |
| A asks C. The tenant is on its way from B to C. B is restored, and tells A nothing. A and C both serve. | Answers name each cell's cluster. News of another restore makes A ask everyone again. |
| Both cells are restored from before the move, and A serves. B is restored again from after it. Both serve. | A restored cell's tenants outrank every earlier move. The rank is the sum of all cells' restores, so it needs no write for each tenant. |
| A is restored twice, and only the second backup has the move. B asked in between. Nobody serves. | A cell that has asked all gives a move to a destination that lacks it. |

A rule that ended offers to a restored cell proved needless too, since a reservation by the old cluster no longer counts.

## What building it added

| question | answer | not chosen |
|---|---|---|
| What do the leaders say? | The catalog composes each call, and it repeats all that is still wanted. A later call ends the reservations of an earlier one, and only the answer to the latest counts. A cell that is down costs the source's log nothing. | A state machine for each tenant, with messages to end offers. |
| When may a call leave? | It is the outcome of a submission, so it waits for servers' marks as a command does. The entry that decides counts as a command in the trail. | To read it from the catalog: old disks could then undo a decision that the destination has acted on. |
| How does a restored cell serve nothing? | Its table of tenants stays in the ledger, and reaches servers only when all have answered. No server's code changed. | For the command to ask before it restores: two cells that are restored together would wait for each other. |
| How are a cell's restores counted? | By the time of the restore, or one more than any cell remembers. So no ancestry is needed. | A count in the backup, which an older backup repeats. |
| Where is the rank? | In one number, which holds for later arrivals too. The model now does the same. | A record for each restored tenant. |
| Where is the bound? | One for each destination, as a group's value. A tenant's record is then equal to its neighbours', and consecutive IDs take no room. | A bound for each tenant. |
| Two cells have each made a tenant 7. | A move lists the cells that the tenant has been in, and a restore heeds only moves that name a cell which its own tenant has been in. Linked cells now [prevent it](../bugs/namesakes.md), short of `--force`. | One ID, one tenant: a third cell's restore would drop its own. |
| A source's groups are 6 s ahead, after a restart. | The tenant stays and is served until that has worn off. If it is sealed already, the destination waits. The offset grows only if the clocks differ by over 2 s, or the lead is over 10 s. | To lift by 3 s and put the rest in the offset, as the model may: the lead would last for good, and use up the 100,000 places. |
| An advanced tenant's offset takes two entries. | The destination announces it when it reserves the ID. | At the arrival, where the tenant would wait for both. |
| A backup is older than the link. | Four witnesses: the other cell's calls, servers' files, notes on the operator's machine, and `tso cell add` before the restore. A restored cluster also asks any cell that it meets later. | |
| Whose word makes a foreign authority trusted? | `tso cell add --authority`, in the catalog, so that backups and new members have it. Its members get a role with three calls, and speak only for that cell. | A flag on every member, which takes a restart. |

## Wrong guesses

- A backup was at first refused while tenants were withheld. But `tso restore` reads the new cluster back by a backup, and so always
  failed. Such a backup now holds the withheld tenants.
- After a failed call the leader dialled all members again every 100 ms. Once the other cell had ended its trust, those handshakes
  came with elections in both stores, on two busy cores under the race detector. The pause now doubles to 2 s.
- Each group's departure changed five tables by itself. A batch has a tenant or two in each of 400 groups, and to apply 100,000 moves
  took 5.5 s. With one change of each table for an entry it takes 1.3 s, for both cells together (`BenchmarkEmptyingACell`, on a busy
  machine). Batches of whole groups would seal fewer, but rewrite a leaf for every tenant in every server; that was not built.

## Figures

`go test ./test/cells -run Figures -measure -v`, three runs on 32 idle cores. Each cell has six members, six servers and 400 groups,
without TLS. Callers in each ask for tenants that stay, and 100 more watch tenants that move.

| | calm | one tenant, 20 moves | 100,000 tenants |
|---|---|---|---|
| takes, s | | 1.00, 0.95, 0.85 | 26.9, 25.4, 26.0 |
| the longest wait of a watched tenant, ms | 6, 8, 8 | 32, 40, 27 | 88, 59, 55 |
| the others' p99 at the source, ms | 2.2, 2.5, 2.1 | 3.3, 3.0, 3.3 | 5.2, 4.0, 3.7 |
| the same at the destination | 2.2, 2.4, 2.1 | 3.6, 2.9, 3.1 | 5.2, 4.0, 3.7 |

**The aim of a p99 within a fifth of the calm one is missed:** it is 1.6 to 2.4 times that. The cause was not found. The two cells do
different work, and yet their figures agree to 0.1 ms. So the first suspect is the test's one process, which holds all callers and also
sends the command's 100,000 IDs to six members every second. The second is the servers' syncs of their files, since every exchange waits
for a round of them, and all share one disk. Time the load from another process first. There is also room to go at half the pace.

On four crowded cores, with a calm p99 of 60 ms, the same transfer took 159 s.

## Tests

Random schedules over real catalogs lose, delay and repeat messages, restart stores, and restore cells from any backup. 3,000 seeds
passed. Seven of the protocol's 20 planted bugs are left to them. Each of the others has the trace that the model found, or a story of
its own. The schedules play the servers themselves, so the simulator's faults do not reach transfers yet.

## Left open

- With no witness at all, a backup from before the link brings its tenants back, until the two cells meet.
- If restores take a move from every cell, then only clocks keep order, as for any restore. At most one cell still serves.
- Records of moves are never dropped. With random IDs each takes the room of two tenants.
- A batch's tenants all wait for the slowest of its fences, so a primary that dies then delays up to 511 others by a failover.
