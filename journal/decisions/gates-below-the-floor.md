# Deleting the gates below cluster version 4

Date: 2027-01-09

- **Problem.** Servers, members and commands compared the cluster's version before using each rule of versions 3 and 4.
  Once this build [serves only from version 4](version-floor.md), the old side of those comparisons cannot run.
- **Choice.** Delete every gate that is reached only while serving. Keep those that read stored data, or that let an old
  process or cluster be recognised.
- **Deciding figure.** 32 comparisons went, with 278 lines of the product deleted and 96 written. The design review had
  estimated 35 and 300. No speed was measured or is claimed.

---

**What went with them.** A member's proposal of a seal's confirmation on a primary's behalf; the second renewal that probed
for an older member; eras chosen so that 0.1.0 would vote; the leader's own memory of a replacement; the older form of
`member replace`; the pardon for a report or renewal without its secret; and eleven names of rules. The planted bug
`seal-before-report` went with its code.

In `spec/closing.pml` the fence without a report went, and the rule `no_report` now sits on a failover. The model has
754,633 states instead of 1,331,398, and each of its nine rules still gives a wrong answer when dropped.

**What stays, and why.**

| what | why |
|---|---|
| the catalog's gates, and readers of every stored format | old logs, backups and files must open |
| the first layout of renewals and grants | a server of 0.3.0 uses it until it has a view; so does this build's, so that any release can show it a view that is too old |
| `Heartbeat.AllowsDiskless` | 0.3.0 waits for it, and it says that a peer is at the floor |
| the gate on copied disks | a disk below version 3 has no marks, so no server could vouch for it |
| a delete's check of an answer that is not `compared`; the agent's reading of reason 14 | callers are not upgraded with the cluster, and an old one would give a bound for any ID |
| the refusal of `--trust-clocks` | it tells an operator of 0.1.0 what to do |

The transport and the tickets turned out to have no gate on the cluster's version.

**Three gates also meant "no cluster yet",** since the version is zero until then. They are now tests of that: a server shows no
empty mark and asks for no lanes before it has a usable view, and a member saves no secrets before its cluster has formed.
A heartbeat now carries `--strict` and the zone from the start, so a strict member with an empty disk binds the others too.

**Seeds.** Every seed used to form at the newest version. A quarter now form at version 4, and half of those are finalized amid the
faults. All members of a run claim the same build, so real processes remain the only test of 0.3.0's own code.

## Tests that were deleted

| test | reason |
|---|---|
| `TestReleasedStoreOfThreeRollsToThisBuild`, `TestStoreOfThreeRollsBackToTrustingItsClocks` | they ran members of 0.1.0 beside this build's |
| `TestReleasedLeaderIsGivenNoReplacement`, `TestReplacementIsSentInAFormThatNoLeaderMistakes` | the command has one form, which an old leader refuses as unknown |
| `TestCrowdOfCommandsStallsNoTenantUnderALeaderOfTheFirstRelease` | O116: it needs a leader of 0.1.0 |
| `TestARetryIsKnownBelowVersion4ThoughManyCommandsCameBetween` | J10: no command begins below version 4 |
| `TestDiskThatFailedBeforeTheUpgradeWasFinalizedStopsNoFailover` | it served at version 3, and then finalized |
| `TestOddStoreIsNotFinalizedFromAnyVersion` | that refusal is gone: see [the floor](version-floor.md) |
| `TestProvisionalMemberBesideADisklessOneConfirmsNoStaleListOfRevokedKeys` | it took the name of its twin at version 3, which is gone |
| the cases below version 4 of `TestStoreThatGoesBackDeniesNoTenantThoughItsUpgradeIsNotFinalized` (J10), of seven scenarios of full disks, of the scenarios of members' commands, and of two tests of zones | each still runs at a version that is served |

## Tests that moved

- Three scenarios used version 3 to keep a member provisional. Two now fail a second disk, and D35 still shows. D37's starts a
  member before the first disk can be recorded, and still shows too.
- The store of six rolls from 0.3.0, and not from 0.1.0.
- The server's unit tests had run at version zero, and so without marks, reports or secrets. At the newest version two tests of
  claims failed: the fixture left marks unanswered, which a server takes for a queue on its own path. It now answers them. The
  first guess, the held-up flag, was wrong. Tests of the grant path now show the incarnation's secret.
- `TestClientWithLargeCallsGivesUpTheRouteOfASecondStore` failed under 1 seed of 40, its own, once these changes had shifted its
  timing. A message of the real store was on its way when the scenario cut the network, and arrived 62 µs after the old members
  started. They rightly stayed out, so there was no second store to serve the client. The scenario now waits 10 ms before it
  starts them, with the same checks, and passes 40 of 40.
