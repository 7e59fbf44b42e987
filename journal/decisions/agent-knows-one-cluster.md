# An agent knows its cluster in one place

Date: 2027-01-10.

An agent had three ideas of its cluster: the Go client's, that of the operator's client behind `--manage`, and the names
that it answered to. About fifteen bugs were their disagreements, and one deleted another cluster's tenants. Now the Go
client alone knows. What it cannot have seen for itself, it takes from one message: the store's word on its neighbors.

## The manager

| option | outcome |
|---|---|
| Give the operator's client the ID, and let it follow members by itself | It follows only while in use, and no restore. Two mechanisms would stay. |
| Demand `--cluster` with `--manage` | A restore would then need a restart, and existing agents would stop. |
| **Take the ID and the members from the Go client at each call** | Chosen. It costs one lock and one sort of six addresses. |

Stores of 0.4.0 deny tenants while they await or finish a restore, so the store's new gate was not enough. To read the
status after each refusal would race with the end of that state. So the manager waits, once for each cluster, until that
has told the Go client whether it has a tenant. That answer was always gated.

A wrong guess: an impatient call with places to spare was to make `Router.Find` wait for a far cell. It would also have
waited behind a throttled tenant's backlog, just when an operator wants to raise that limit.

## Names

| option | outcome |
|---|---|
| Tell libraries the founder, which every restore keeps | It does nothing for a retired cell. A library would show another ID than `tso status`, and accept a replaced cluster that has come back. |
| Always ask whether a name is a linked cell's, and count removed cells as linked | An agent of one cell would serve the libraries of a live neighbor, whose tenants may be namesakes. The old question had that fault already, while a cell was unreached. |
| A new reason in the answer to that question | It needs a cache of denials, and an inquiry for each name. |
| **The word on neighbors lists the former clusters** | Chosen. One answer settles every name, and the inquiry by name is deleted. |

## Cells that are gone

To leave a cell out is dangerous: its tenants would be called unknown, and `max` would be too low. So silence is never
enough, and nor is a removal. Release 0.4.0 removed cells that had tenants, and those may run on.

- A **retired** cell was found empty when it was removed. It can still get tenants from a third cell that has not removed
  it, so every remaining cell must agree. `spec/retired.pml` shows that both conditions are needed.
- A **replaced** cell that has never answered is known only by its addresses. The restored store must have had them all,
  and know of no other cell at any.

Both lapse with the word, after 10 s, so a cell that is linked again comes back into use. Only a search that has no home,
or a call for bounds, asks for the word. The first draft asked whenever a cell was silent. Every client of a cell in a
blackout would then have made a handshake with the healthy cells' stores.
