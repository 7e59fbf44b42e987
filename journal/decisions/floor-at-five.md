# Raising the floor to cluster version 5

Date: 2027-01-10

- **Problem.** At version 4 the store confirms every command but an advance before any server's file has it, so old disks can
  undo it unnoticed (R5). An upgraded cluster kept that until somebody finalized it.
- **Choice.** The [floor](version-floor.md) is 5. Stored clusters are raised in place, and a running one is finalized under 0.4.0
  first. A member that cannot tell at which version a peer of 0.4.0 runs takes it for old, and asks for its log.
- **Deciding figure.** Fourteen kinds of stored cluster, at versions 1 to 5, open in place, and 0.4.0 then runs each again.
  Thirteen comparisons with the version went from servers, members and links. No speed was measured or is claimed.
- **Cost.** No rolling upgrade from 0.3.0, or from 0.4.0 before it is finalized, and no return to 0.3.0. A member on an empty or
  old disk, or that has missed a restart, fetches one more copy of the log before it joins peers that all run 0.4.0.
- **Supersedes** the number in [the first floor](version-floor.md), and its rule for members of 0.3.0.

## Telling a peer's version

The first floor was lucky: 0.3.0 set `AllowsDiskless` in its heartbeats from version 4 on. Nothing in a heartbeat of 0.4.0 differs
between versions 4 and 5. So the first guess, that to change the constant would do, was wrong. Only the last option was built.

| option | result |
|---|---|
| Go by the member's own disk alone | A member on an empty disk could never join a cluster that is half upgraded. |
| Join first, and leave on finding the catalog below the floor | The member would have helped to restart a store at version 4, and acknowledged its commands. |
| Ask for a view, as a server does | Under TLS a member may not send a renewal. |
| Ask the peer's status by gRPC | The core has no sockets, so the answer would need a way in from the shell. |
| Ask for the log, with a `Join` that has no nonce | Chosen. Every release answers that from memory, in any state, and commits nothing for it. |

A catalog at the floor answers for its own era and earlier ones, since only a restart can lose a raise. So a rolling upgrade reads
no log: the member's own disk tells. It does not answer for a later era, or a member that was down while the rest went back to
version 4 would join them. A log below the floor is read again after 5 s, or later if it is large.

Heartbeats now carry the catalog's version, so the next floor needs none of this.

`spec/floor.pml` has two more rules, `reads_log` and `by_era`, and 372,231 states. It needs a fourth blackout: with three, as it was first
committed, neither new rule was missed when dropped, and CI said so. Dropping any of its nine gives a wrong answer, or
breaks the way back. Dropping `not_below` is the old rule.

## What went, and what stays

Gone are the confirmation of a command that no file has; raises that list every group; forwarded requests without their origin;
the smaller limit on a packed view; the gates of rests, slowdowns, shared proposals and reinstatements; a server's guess at a
descent that a member of 0.3.0 did not tell; and the sending of `Heartbeat.AllowsDiskless` and `Load.Queue`. Those two fields stay
declared, since their keys are taken.

| what stays | why |
|---|---|
| the catalog's gates, and the rules for servers' files of 0.3.0 | what was stored must open |
| the first layout of renewals, until a server has a view that it can serve | any release can then show it a view that is too old |
| a restore's refusal of a drill below version 5, and what it makes of old clusters that it finds | the command still meets running clusters of any release |
| the judging of calls from a successor of 0.2.0 | that is another cluster, which may run on |
| what clients and agents of 0.3.0 are sent | callers are not upgraded with the cluster |

A program that links `admin` of 0.3.0 cannot send `Force` with a create, so the guards against slips refuse it for good. To spare
old callers the guards would bring back the slips. The upgrade's steps now say to rebuild such programs first.

## Tests

| test | change |
|---|---|
| `TestServerThatIsToldNoDescentNoLongerTakesItsClusterForEmpty` | deleted: it needs a member of 0.3.0 |
| `TestRoutineRaiseListsOnlyTheGroupsThatAreShortOfValues`, `TestViewOfALargeFleetIsCompressed` | their halves below version 5 are gone |
| `TestListOfOustedServersIsThatOfAPassOverTheFleet` | it ran at version zero, so without reinstatements, which it now checks too |
| the scenarios of members' commands, and `TestStoreThatGoesBackDeniesNoTenantThoughItsUpgradeIsNotFinalized` | they begin at version 5, and not 4 |
| the tests that roll to and from the floor's release | that is now 0.4.0 |
| three tests in `test/upgrades/unknown_version_test.go` | new: all fail if no log is read, and the last also if a catalog answers for a later era |
