# Which wrong answers after a loss no design can prevent

Date: 2027-01-09

- **Problem.** Several known issues give wrong answers after a store has gone back or been replaced. Each needs a fix,
  or a proof that there is none.
- **Choice.** What is listed here stays. Each has a *twin*: a run without the fault, in which every process that takes
  part reads the same disks, clocks and messages, and in which service is owed. No rule can refuse in only one of them.
- **Deciding figure.** The 10 s in which a tenant must be served. They end every wait for a better witness.

| issue | what is left | its twin |
|---|---|---|
| R5 | Snapshots of several volumes, and no server's file. The outside check's `old-membership-unseen` stages that. | Power failed as the snapshots were taken, and the servers are new. |
| R83 | The same, with most clocks slow by the lost time. | The same blackout, and it was brief. |
| R84 | Members resume from snapshots of memory, and only a server that remembers nothing reaches them. | Every other server died as the snapshots were taken. To ask more servers for their marks would refuse there too. |
| R135 | The successor's calls come after the old store has restarted. | An ordinary blackout. [A longer wait](successor-witness.md) was tried, and broke the 10 s. |
| R10 | A backup from the future is restored again, with no receipt and no server's file. | Its first restore, a little later. The lost cluster may have served for any time. |
| R11 | A second `init`, with no disk and no server's file. | The first `init`. |

**J10** and **J12** are the behaviour of released builds, which cannot be changed. Until an upgrade is finalized, a member
of the old build may return, and must work out the same catalog from the same log. So no record that the fixes need can
be kept in the catalog. A record beside it would be lost whenever an old member sent its snapshot. At cluster version 2
a server has no signed mark, and its bare word must not halt a store, or one stolen key could. A client of 0.2.0 that has
worked out a cluster's ID sends the same bytes as one that was given it, and a drill must serve the latter.

The other limits are argued in their own entries: [R9](../bugs/restore-assumptions.md),
[XR3](../bugs/restore-missed-a-released-cluster.md), [K18](../bugs/lost-revocation.md), [I4](../bugs/stale-address.md),
[CL1](../bugs/pd-context-ended.md) and [J14](../bugs/stale-http-answer.md).

What had no twin has been fixed: [copies over their originals](../bugs/copy-over-its-original.md),
[a stale server's word](../bugs/stale-server-vouched-for-copies.md),
[an advance that no file had](../bugs/advance-was-in-no-file.md), and
[calls that reach only a minority](../bugs/minority-heard-the-successor.md).

Two of these arguments were later overturned: [J12](../bugs/empty-cluster-gave-its-id-away.md), and
[XR3](../bugs/receipt-named-a-running-cluster.md) where there is a receipt.
