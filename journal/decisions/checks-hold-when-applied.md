# A check still holds when its entry is applied

**Problem.** The leader makes some checks before it proposes a command, and other entries come between. Two of those checks
failed with no fault: [33 to 67 of 300 creates](../bugs/create-overtakes-delete.md) revived a deleted tenant, and
[over 90%](../bugs/sharers-unchecked.md) passed the check for room.

**Choice.** A check of the catalog's own state is a rule of the log from version 6. The leader still makes it, and waits for
whatever could change its finding, so that an unfinalized cluster is safe too. A check of anything else is made for every
command, as late as it can be.

## Every check that only the leader made

| check | what can change meanwhile | now |
|---|---|---|
| `checkNeverDeleted` | an earlier delete is carried | The review waits for it. In the log from version 6. |
| `checkAbove` | the tenant is made by a command, or arrives from a cell | A command supersedes this one, or is waited for. In the log from version 6, which covers an arrival. |
| `checkSplitIsNoPart` | an operator's or the balancer's split is carried | The review waits for both. In the log from version 6. |
| `checkNoJump`, `checkNotAncient` | only the clock, by seconds, against margins of a day and ten years | In the log from version 6, with the others. |
| `checkNoneAwaited` | another create is accepted | It supersedes this one, and the catalog's `checkConflicts` finds its transfer. |
| `checkBoundIsTrue` | nothing | It applies only below version 3, at which no leader serves. |
| the remainder of a create, and a drain that fell short | a later command | They only choose what to propose. The entry has the attempt's basis, so the later command supersedes it. |
| a basis ahead of the leader's catalog | the commands up to it, which supersede nothing | It was checked for `--above` only. Now it is for each guard that reads tenants. |
| `refuseForRoom` | the commands ahead, also in the same entry | Checked for each as it is proposed. Room is no state of the catalog. |
| `refuseForClocks`, `refuseIfLate` | the leader's clock, and the others' | Checked as the entry is proposed. The entry has its time by then. |
| `refuseForMembers`, `reviewMemberChange` | a step of another change | Checked again before each step. The catalog ignores a step that was made for other members than its own. |
| `CheckVersionOf` | a finalize | The version only rises, so what passed still passes. |
| the members' builds, for a finalize | a member restarts from an older build | Read as the entry is proposed. Such a member stops at the entry, as it would just after it. |
| `keepsRenewing` | the server starts again | It only words an objection. The catalog decides by its own record. |
| witnesses and servers' files, for an init or a restore | another witness is heard | No rule can help: one that is heard just after the entry is the same case. |
| a majority without a revoked key | another revocation, or [a change of members](../bugs/revocation-counted-a-removed-member.md) | [It is checked again](../bugs/revocations-add-up.md). |
| `admin`'s dry run before a delete | the record of a deleted tenant is dropped | The bound is read again after the entry, and its lack is `ErrNoBound`. |
| the other cells' word on a new ID | a transfer | That belongs to the protocol of cells. |

Below version 6, one gap is left to that protocol: a tenant that arrives from a cell between a review and its entry.

## Options

- **Only wait in the review,** as the report suggested. That mends the race, but not a change which has no command, such as an
  arrival. `spec/guards.pml` fails without `in_log`.
- **Only move the checks into the catalog.** That leaves every cluster open until it is finalized. The model fails without `waits`.
- **Review again when the entry is proposed.** Not built: the entries that are in the log already still come between.

The catalog skips the guards for an attempt that has no basis. Every operator's attempt has one, and the balancer's splits are
meant as they are.

## The sequential model

It had always set `Force`, which turns off the very checks that only the leader made. So it could not see this bug. It now
draws `Force`, values that are over a day ahead or ten years old, and remembers deletions. It also runs at version 5.
With the fix left out, it finds the bug in 1 of its 32 histories, at either version. So a scenario also aims at that race.
It still has one cell, and draws no dry run.
