# This build serves only at cluster version 4 or later

Date: 2027-01-09. The floor is now 5: see [raising it](floor-at-five.md).

- **Problem.** An upgraded cluster kept its old release's wrong answers until an operator finalized it (J10), and its status
  said that all was well. Every later change also had to keep the programs of 0.1.0 and 0.2.0 running beside it.
- **Choice.** A floor. Below version 4 a member only replays its log and helps to restart the store. The leader then raises the
  version to 4, before anything is granted or answered. A running older cluster goes by way of 0.3.0.
- **Deciding figure.** Ten kinds of stored cluster, at versions 1 to 4 and with three to six members, open in place with their ID,
  tenants, advances and limits. Release 0.3.0 then runs each again. The raise is one entry after the restart's own.
- **Cost.** No rolling upgrade straight from 0.1.0 or 0.2.0. The first start of this build rules out a return to either.
- **Supersedes** what [rolling upgrades](upgrades.md) says of builds that run every earlier version, and
  [the refusal to finalize an odd store](../bugs/odd-store-finalized.md).

## Options

Only the chosen ones were built. The others are arguments.

| option | result |
|---|---|
| Back up the old disk, and restore it | Works, and is the way out if too few disks are left. As the only way it would change the cluster's ID, and set every tenant ahead. |
| Rewrite each disk as it is opened | Members would rewrite different logs, and one that met a running cluster would already have changed. |
| Raise the version in the `Restart` entry | One entry less. But 0.3.0 ignores that field once a cluster has formed, so its catalog would part from this build's. |
| An ordinary `Finalize` after the restart | Chosen. 0.3.0 applies it alike. The restart has dismissed every server, so the leader's list of builds alone sets the target. |
| Raise to the newest version | 0.3.0 could not come back, and nobody would have chosen that. |
| Exit beside an old member | One stray old process would stop a member with an empty disk in a healthy cluster. Waiting also mends itself once the old one stops. |
| A server refuses any view below the floor | A member of 0.3.0 keeps one whole view for new servers, which may be from before `finalize`. The server would wait for ever. So it follows such a view, and acts on none. |

## The hard cases

- **Old disks lose the raise.** No member is then serving, by its catalog, and the next leader raises again. The entry has no
  request, so marks do not count it as a command, and no operator is needed. A lost command still halts the store.
- **A member is missing.** A majority raises without it. It joins later from this build or from 0.3.0, whatever its disk holds.
- **An old build returns.** Its heartbeats are dropped, so it counts for nothing. A serving member sends it the log, at which
  every release stops and says why.
- **An operator rolls on regardless.** Three new members of four are a majority. They begin no restart while they hear the fourth.
- **A member of 0.3.0 below the floor** may be a running old cluster, or an old disk in a cluster at the floor. Its build does not
  tell. It counts only if some catalog in reach is at the floor and goes beyond its own.
- **Odd stores.** `finalize` refused them, because 0.1.0 committed on two of three. The raise follows a restart, whose entry puts the
  whole log on three of three, or four of five. So the refusal had no ground left at any version, and is gone.
- **A suspended tenant.** The restart runs by the old rules, so at version 2 it still suspends a tenant whose advance was half done.
  The leader ends that after the raise. So servers still know of suspension.

## The status

An upgrade that is not finalized is a problem in the status from the first newer process on. A mere note would have left "All is
well" in place. The cost is that a script cannot wait for an empty list of problems between the steps of an upgrade. The alert waits
a day, since the guide advises running the new build for a while.

## What failed

- The first test of "changes nothing" compared the log's bytes, and failed on the disks of 0.1.0. Opening a log reserves room after
  its end, in zeros, which 0.1.0 reads without harm. The test now leaves those out.
- The member first gave its reason after 5 s, with the routine warning. It now does at once.
- A model in which single members stopped and started went beyond the search's depth. One that chose five builds and five disks
  in one step had not ended after ten minutes. `floor.pml` has three blackouts of three or four members, and 61,661 states.
