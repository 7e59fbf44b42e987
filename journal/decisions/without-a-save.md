# What can be done while no majority can save

Date: 2027-01-10

- **Problem.** With a zone down, one hung disk stops every commit. Several known issues follow from that, and a review
  asked which of those that were called limits have an argument.
- **Choice.** Whatever needs no new issuer goes on without a save. No tenant gets a new issuer without one, and the status
  and an alert say so. Two designs that would lift that are below. Neither was built.
- **Deciding result.** Every short cut that was found gives a wrong answer after faults that the promises allow.

| issue | verdict |
|---|---|
| RE3, batches run out | [Fixed,](../bugs/batches-run-out.md) as far as finite values allow. |
| RE11, unknown tenants | [Fixed.](../bugs/unknown-tenant-hangs.md) |
| J52, lost raises | No limit. [Fixed.](../bugs/lost-raises-held-time-back.md) |
| D241, a failed disk after a blackout | A limit. |
| D240, no failover | Not a limit, and now labelled open. |
| D39, tenants in a move | Open. |

Apart from the two runs of the model that are named, all that follows is reasoning.

## D241 is a limit

Member X votes from memory, and the record of that names no savers yet. There is a blackout. X returns with one member Y that
was in its majority, and two that were not. Compare two histories:

1. Nothing was committed after the record. Every disk is as it was left.
2. An advance was then committed by Y, by X from memory, and by the two members that stay down. Y returns with an old disk,
   from just before that. One old disk is allowed.

The four disks hold the same bytes in both. A store that restarts in the first undoes the advance in the second.
`spec/check diskless written_off` finds such a run. So the only choice is how long a record stays that wide, and the leader
narrows it as soon as it can save. Servers' files may tell the two apart, but no promise of order rests on them.

## D240 is not

The argument for the limit was that a vote from memory, with no record on a majority of disks, counts as a second old disk.
That holds: `spec/check diskless record_first` finds a duplicate. But it holds only for entries whose loss matters.

A restart dismisses every server, and lifts every floor above the horizon that it finds, whatever the clocks say. So an entry
may be lost if it keeps every ceiling below the last horizon that a majority has *saved*, and confirms no command. A dismissal
can be such an entry. The successor would serve late values, as a primary that runs does.

That needs a mode of the catalog in which the horizon stands still and commands wait. The hard part is the entries that are
already in three logs when the disk hangs. No entry overtakes another, so the dismissal can be committed only with them. They
may raise ceilings by several seconds, put an offset in use, or send a tenant to another cell. Each would need a rule that
applies it in part, the same at every member, and completes it later. A slip in any gives a wrong answer, so the guard stays.

## D39: the last step must not be a save

A move stops the old issuer, and then saves the entry that starts the new one. However many entries it is given, a disk can
hang in the last.

| option | result |
|---|---|
| The old primary serves again after a while. | Wrong. The entry is in three logs, and is committed whenever a disk or the zone returns. |
| It serves again while the leader says that the entry is not committed. | Wrong. A leader that is restored from a snapshot may have committed it, and told the new primary. |
| Refuse moves while the store has no member to spare. | Safe. But a lost zone is when load must be spread and sick servers relieved, and it can last for hours. The hang must fall within the few milliseconds of a move. |
| The old primary serves again, up to the bound that it has reported, in rounds whose grants all know of no later entry. The new one first needs a round that shows a majority that entry. | Safe for the two primaries, since those majorities meet. Not for the rest, as below. |
| The new primary serves before the entry, on the old one's word that it has stopped. | Probably safe for moves and merges, if a seal is ended only once the new primary is fenced too. It needs a route that the view lacks, and a report that a stolen key cannot forge. A handover has no ceiling of its own to serve under. |
| As the fourth, but no member applies the entry until a majority knows that it is committed. | Safe, as far as was seen. It adds a round trip to every move and deletion, and holds up all entries behind it. |

In the fourth, others rely on the entry too. The bound `min` passes the old primary's values as soon as one member has
applied it. A transfer to another cell can be decided by entries that were appended just behind it, if the new primary leaves.
Neither takes a round. The last closes all such paths in one place, and is the one to model and build.
