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

## Cells that are gone: built, and undone

A caller that still lists a retired cell, or that started after its cell was restored into a spare, waits for the dead cell
for bounds, unknown tenants and creations. For half an hour it left such a cell out, on the other stores' word:

- a **retired** cell was one that was found empty at its removal, if all the caller's other cells agreed. A model of
  three cells passed that.
- a **replaced** cell was one that had never answered, and whose addresses a restored store had all had.

A tester then showed four wrong answers on real processes, each after a pause of 3 s or less: a final 404 or 410 for a
living tenant, and a `max` an hour too low. A repeated create then made a namesake, an hour back.

| the cell that was left out | what the argument had missed |
|---|---|
| had been built at the lost cluster's addresses | Addresses say nothing of who is silent there. |
| had been removed, and ran on as a cluster of its own | The model let a cell get tenants only by transfers. |
| had been linked again | The word counted for 10 s, and the store did not wait that out. |
| was filled by a cell that the caller lacked | The model gave the caller every cell. |

The old bugs were only outages, so the rule is deleted, with its model. To count a cell's own answers would only narrow
the window: a silent cell can be any of these. A sound rule needs the retired cell itself to record that it will never
again have a tenant under its ID, and callers to be given cells by ID. Until then, take a dead cell from the callers'
settings, which their libraries now survive.

The same test showed an agent answering under the ID of a removed cell that ran on. So a removed cell's ID counts only if
it has sent tenants here. One that did, and then runs on with new tenants, is still answered for: nothing tells its new
callers from its old ones.
