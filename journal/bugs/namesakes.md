# One tenant ID could be alive in two linked cells

Date: 2027-01-10. The check at `tso cell add` has since given way to [a comparison that callers rely on](../decisions/common-ids.md), which also covers
the race with the link.

- **How it showed.** Two cells were each made with `tso init --tenants 10`, and linked. Agents of both then gave tenant 7 values an hour
  apart. Likewise if one new ID was created in both, or was created in one after the other had deleted it while it was ahead.
- **Cause.** A cell knew only of the tenants that it had had, and a caller takes whichever cell has the ID. The guide only warned.
- **Fix.** `tso cell add` asks the other cell about all of this one's IDs, 4,096 a call, and is refused if one is in use, unless it has
  `--force`. A leader asks
  every linked cell before it creates a tenant. It notes its intent first, and answers others from its intents and a confirmed read. Of
  two that collide, the cell with the higher founder yields. A cell that has deleted the tenant, or keeps its offset, gives its bound:
  the creation waits if the clock will soon pass that, and otherwise needs `--above`. It is then recorded as a move, so that the other
  cell's restore does not bring its own tenant back.
- **Cost.** With linked cells a creation takes a confirmed read in each, and **fails while one of them is down,** unless it has `--force`.
  That cost was not timed. A cluster that has never been linked does as before.
- **Not chosen.** A claim in the log takes a second entry for each creation, and a way to end it. Ranges of IDs for each cell would need no
  call, but operators choose their IDs.
- **Left.** A creation that is under way while two cells are being linked is not checked against the other. A cell forgets all but the
  offset of a tenant after 200,000 further deletions; if another then creates the ID, a backup from before the deletion brings back a
  namesake.
- **Tests.** [namesakes.pml](../../spec/namesakes.pml) has 5,121 states, and needs each of its six rules.
  `TestNoIDComesAliveInTwoLinkedCells` runs real processes, and five bugs are planted.
