# A cell that cannot be asked is lost, whatever was known of it

Date: 2027-01-10. It supersedes what [the decision on pasts](pasts.md) says of emptied cells and their gains. The model is
[losses.pml](../../spec/losses.pml).

- **Problem.** A cell guessed that a silent one was still empty, and then ignored summaries of it. Three fixes had each added a way to notice that
  the guess was wrong: a count of gains, a comparison of summaries at a retired cell, and the same at an emptied one. Each left a hole.
- **Choice.** There is no such guess. A cell that cannot be asked is removed only by force, and as lost. Every summary of a lost cell counts. If it
  sent none, the operator gives one. A cell answers under a removed one's ID only on that cell's promise, or an operator's word that it is gone.
- **Deciding figure.** Five new cases sent an ID back an hour under the old rules, and none does now. The model has 40,543 states, and needs each of its
  eight rules. Two of its failing variants are the old guesses.

## Options

| for | option | verdict |
|---|---|---|
| silence | Put `Gains` into a lost cell's listing too | A fourth patch. It mends one case, and an emptied cell that nobody has heard is still removed without `--force`. Not built. |
| silence | An emptied cell takes no tenant until every other has heard | The guess would become a proof. But one cell that is down would stop all transfers into an empty one, just when they are needed. Not built. |
| silence | **Silent means lost** | Chosen. It deletes `Gains` from three formats, the count of creations, and `KnowsBetter`. |
| no summary | Refuse every create without `--above` after such a loss | It would stop a control plane for good. |
| no summary | Ask for `--above` at every forced removal | It would cover an advance that nobody has heard of. But the summary is nearly always whole, and an operator in an outage would have to guess. It is allowed, and not demanded. |
| no summary | **Ask for it if the cell has never sent one** | Chosen. The value becomes a summary of every ID, and is passed on like any other. |
| its ID | A cell that runs on tells the other to stop answering | The other may be out of reach, or no longer trust it. |
| its ID | A cell stops taking tenants once a header lists it as removed | With separate authorities, no such header ever comes. |
| its ID | **It promises before it is removed** | Chosen. The promise is in its log and its backups. |
| reopening | At `tso cell add` in the retired cell | The heir may still have it as removed, so the order of the two commands would matter. |
| reopening | **When the heir's header shows a later add** | Chosen. A late header shows an earlier one. |

## Wrong guesses

- "Has sent a summary" was first a part of the summary, and so was passed on. A running cell of 0.4.0 would then have cleared it each second, and
  a third cell set it again. Each cell now goes by its own knowledge and its own operator.
- At first any empty cell promised. Two empty cells that removed each other would both have been closed. A cell then promised nothing to one that it had
  removed, which was too wide. Now it promises nothing to one whose promise it has.
- At first a cell answered for another only on a recorded promise. That [stranded the callers](../bugs/retirement-stranded-its-callers.md) of every
  removal below version 6. To refuse such removals would not have helped those that 0.4.0 has made.
- A promise could be passed on in a header, and [the cell that made it did not know](../bugs/later-heir-had-no-promise.md).

## What it costs

- A cell that is switched off before its removal needs `--force`, and new tenants between its first and last advanced ID start ahead. The guide's
  order costs nothing.
- To remove a cell of 0.4.0 takes `--force` and `--above` in each other cell. An `admin` program of 0.4.0 cannot give the second.
- A removal takes one more call, and one more entry in the removed cell. A forced dry run now asks the cell.
- A retired cell whose heir is lost is [reopened](../bugs/cell-that-left-keeps-one-closed.md) only once another cell has removed that too.
- The code for cells is longer: the deleted guesses were short, and the promise and the flag are new.

## What is left

- An advance that no other cell has heard of: see [the two histories](../bugs/emptied-for-good.md#why-no-rule-can-cover-the-rest).
- A cluster below version 6 keeps no summary of any cell, and asks for none. It has the rules of 0.4.0 until it is finalized.
- A forced removal is the operator's word. If the cell was only cut off, it can take tenants while another answers under its ID.
- If either cell is below version 6 at the removal, there is no promise, and the heir answers under the other's ID all the same.
- Nor is there one to a cell that has had no part in a move, since [it may be the one that leaves](../bugs/promise-that-nobody-could-end.md).
