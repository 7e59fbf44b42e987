# No member votes without its disk

Date: 2027-01-09

- **Problem.** One disk hangs, and then a zone is lost. Four members of six are up, but only three can save, so nothing
  fails over. An independent check saw 40 of 120 tenants go unserved (D240).
- **Choice.** D240 stays open. The one safe design that was found is modelled, and not built.
- **Deciding result.** In [the model](../../spec/diskless.pml), the rule that makes that design safe stops all service in
  a case that is served today.

## The designs

Member X has the bad disk, and acknowledges entries from memory.

| design | the model's result |
|---|---|
| X does so whenever it is needed. | A duplicate, after a blackout with one old disk: `spec/check diskless record_first`. |
| A majority of disks first records that X may. | The same: `spec/check diskless disk_left_out`. |
| Also, a restart that finds the record does not count X's disk. | No wrong answer, in 3,641 states. |
| To remove X. | Not modelled. Five members need four, as six do. |

The third has a price, which `spin -DOWED -search diskless.pml` finds. A disk hangs and is recorded. A blackout follows,
which mends that disk, and a minority stays down. A majority is now up with good disks, and must not restart: it cannot
tell that none of them is old. Every tenant waits for another member or an operator, as in D67.

That takes one fault more than D240 does, so the trade may well be worth making. The model does not refute it.

## What the model leaves out

These were found by reading. Each needs a rule and a model before the design is safe.

- X releases a server on an entry that it holds only in memory. If X starts again and becomes provisional, its own log no
  longer forbids grants to that server. `provisional.pml` needs that rule beside a member that was restored from a snapshot.
- A restart must find the record among entries that are saved and not known to be committed, and must not trust such an
  entry that withdraws it.
- X must stop acknowledging from memory for a new era and for a change of members, which both count on what disks hold.
- An empty disk must not copy a log on the word of a half that includes X.

## The related issues

D35, D37, D39 and D41 also need a commit or a restart that too few disks can save. In D39 a sealed source cannot take its
tenants back, since it cannot tell whether their carry was committed. D63 needs fewer syncs in a row, which was not tried.
[D45 needed no commit](../bugs/unknown-without-a-leader.md), and is fixed.
