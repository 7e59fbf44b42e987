# Cells may have IDs in common, and no caller of both is served those

Date: 2027-01-10. It replaces the check at `tso cell add` in [namesakes](../bugs/namesakes.md). The model is [common.pml](../../spec/common.pml).

- **Problem.** A client of several cells took a tenant from whichever answered first. Only the stores kept IDs apart, and they could not if
  the cells were never linked, were linked by force, or a creation raced the link. And two plain `tso init`s gave cells that could not be linked.
- **Choice.** The client takes one cell's values only once every other has said that it lacks the ID, or that cell vouches for it. Linked
  cells compare their IDs in the background, and vouch for all outside the span that they have in common.
- **Deciding figure.** The model has 2,632 states, and needs each of its four rules.
  In the outside check, none of 671 calls for an ID in common got a timestamp.

## Options

| option | verdict |
|---|---|
| Refuse the link, as before | Guards no client of unlinked cells, and refuses the plainest setup. |
| Every first call waits for every cell | Safe, but a cell that is down then stops every new agent. |
| The first cell that a client was given wins | No call fails. But two agents that list the cells in different orders serve two tenants under one ID, in silence. |
| The lower founder wins | All clients of both agree. But to add `--cell` to an agent would switch its tenants to their namesakes. |
| Wait for a silent cell for a second or two | Wrong just when the tenant's own cell is down. |
| One bit for each link: no ID in common | Two plain `tso init`s would lose "a cell that is down delays only its own tenants" for good. |
| The exact set of common IDs | It can be millions, which every client would need. A span takes 16 bytes, and where it is too wide a call only waits for both answers. |

## The rules

- A link, or a restore, doubts every ID. The leader compares its doubted IDs after an entry of its own, so that creations from before the link
  are in. It repeats that while any is in common, which finds deletions. Each header carries the result, and a cell doubts the other's too.
- A forced creation is compared later, and is not doubted meanwhile, or `--force` would make no tenant that a client of both could use.
- An arrival keeps the doubt that its source had toward a third cell.
- A store names its neighbours by founder and by their addresses, old ones included, since a new client cannot learn a dead cell's ID. An
  empty store or a drill says that it is vacant. A removed cell, and a cluster that this one has replaced, are vouched for.
- A client asks for that on a stream, only when a search has lasted 25 ms or a tenant has left its home. The word counts for 10 s.
- Two cells must each serve the ID twice before a call fails, since a moving tenant can be met in both.
- A probe's values raise the client's mark only if a caller gets them. Otherwise a namesake that was ahead would stop the real tenant.

## Wrong guesses

- A restored cell at first compared nothing until it served. While it waited for a third cell, the others vouched for nothing.
- A call at first failed as "moved" if one cell named a cell that the client lacked, though another served the ID. That is also how a tenant
  looks that came by way of a retired cell. It now waits for the vouch.
- A vacant cluster at first needed no vouch. But it may be a lost cell that awaits its restore, so the other's doubts count there too.
- Every cell was at first asked for its neighbours, at the next member every 50 ms. On starved cores that dials all members, so the gap now
  doubles, and only a cell that serves the ID or has never answered is asked.

## What it costs, and what is left

- While a cell that was **never linked** is down, every tenant's first call waits. That includes an empty standby, for a client that has
  never heard it. So does a linked cell that a new client knows only by addresses which the others have never had.
- An ID between the first and the last in common waits for a cell that is down.
- A cell that is removed, and runs on with namesakes, is still vouched for. So is a false `--force`, until the two cells meet.
- Cells that are not all linked to each other can miss a namesake that has moved on to a cell which the client lacks.

## Figures

All are of four cores that other work shared. With two cells of six members under TLS, and the first killed, a new agent's first call for a
tenant of the second took 52 ms. `go test ./test/cells -run Waits -v -waits`, once: each transfer's longest wait was 11 to 69 ms with 20
tenants, and 49 to 208 ms with 1,000. That is [as before](callers-follow.md#waits-and-costs), but the two builds were not run in turn.

The outside check now has a second cell, with ten tenants that keep moving and one ID in common. No run had a wrong answer.

| episode, seed 1 | shape | runs | answers in the last | longest wait of a Go client |
|---|---|---|---|---|
| `cells-cut` | 4 | one, valid | 153,142 | 0.6 s |
| `cells-leaders` | 4 | two starved; then one valid, after the questions for a vouch were damped | 156,213 | 9.2, 8.4; 1.9 s |
| `cells-outage` | 4 | **three, all starved** | 237,519 | 27.5, 12.7, 8.8 s |
| `cells-leaders`, `cells-outage` | 4+tls | **two each, all starved** | 144,691; 195,863 | 19.5 to 34.8 s |

So the 10 s are not yet shown for a whole cell's outage, or under TLS. In the one starved outage that was read, the other cell's tenants waited
0.1 to 0.6 s once the fault was 2 s old. Clients on streams alone were the slowest at the start. No episode was run against a planted bug of the product.
