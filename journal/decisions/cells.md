# How a tenant moves between cells

Date: 2027-01-10. Only the model, [cells.pml](../../spec/cells.pml), exists so far.

- **Problem.** A move to another cluster took twelve steps and stopped the database. Clients then got a final "unknown tenant".
  A restore of the source from an older backup made both clusters serve the tenant.
- **Choice.** The destination reserves the ID, the source decides in one entry, and each cell keeps only the latest move that it
  knows. A restored cell asks every other before it serves.
- **Deciding figure.** No counterexample in 2.3 million states, with three cells and four offers or restores, nor in 34.8 million
  with five. Each of the 15 rules is needed.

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

## Left open

- The model takes it that a restored cell knows every other. A backup from before `tso cell add` does not, so servers' files must
  hold the list, answers must add to it, and the operator must be able to. A drill must ask nobody.
- It counts a cell's restores correctly, which needs the cluster's ancestry, even from an older backup.
- If restores take a move from every cell, then only clocks keep order, as for any restore. At most one cell still serves.
- Records of moves are never dropped. At 10 million tenants that is a second table as large as the first.
