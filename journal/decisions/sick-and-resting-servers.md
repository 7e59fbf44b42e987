# Sick servers, resting servers, and the last one in reach

Date: 2027-01-10

- **Problem.** Three paths gave groups to a sick server, resting servers hid their own stalls and made others' look lonely, and
  a pausing server could never claim a group (CO2, CO3, CO5, CO6). The suggested fixes pull against each other.
- **Choice.** The catalog asks one function whether a server is fit. Resting servers are believed about stalls, but late. A claimant keeps
  what it has seen through its own troubles.
- **Deciding figure.** With pauses of 0.3 to 1.5 s in the simulator, the suggested fix alone left 14 of 60 runs late, and the claimant's
  memory alone 26. Both together left none.

## Who gets a group

| option | why not |
|---|---|
| Put `Degraded` on every entry that chooses | It only ranks a group's members, so two sick standbys still get the group. It is done all the same, and is all that version 5 gets. |
| Let `Degraded` admit outsiders, and filter a restore's servers | It lists every new or briefly late server. A failover would leave the members that clients know, and an init would skip healthy servers. |
| **A list of the sick, at version 6** | Chosen. `fit` serves init, restore, drain, stop, failover and adoption. |

A claim and an operator's handover name their server, and may still name a sick one. That is how the last one in reach serves.

## Whose stalls count

The suggestion was to leave resting servers out of the medians. Then three servers may be the whole measure, and two that stall are never sick.
That is CO2 again. These were weighed:

| option | result |
|---|---|
| Wake the resting servers for a second opinion | Not built. A woken server is judged by a short lease, so shared stalls would cost failovers for silence. |
| Pulses in every rest | Not built: 100 wake-ups a second at every idle server. |
| Count a stall from when the event was due, and believe resting servers after 3.5 s | 15 of 72 runs of twelve patterns had failovers. A delayed round falls into step with the stalls, and then misses them. |
| **The same, with one look at a random moment of each rest** | 3 of 48. |

Those three had stalls whose period is a multiple of the awake servers' own rounds, which then miss them too. That is left.

A large fleet has no pulses, since starved machines cannot afford them. There the members wake only the servers that they hold to be sick, which are few by
the definition. Those must then be left out of the medians, or four of them would outvote the three that never rest.

## The last server in reach

**A wrong guess** was that bearing silence from a server with no groups costs nothing. Its dismissals had been what kept it on probation, so one that paused for
0.3 s in every 0.8 got groups again after 10 to 22 s. The member now keeps that probation itself, and keeps the server awake meanwhile.

**Another** was that it does not matter if a claimant takes its own pauses for congestion, and so waits for 3 s. Excusing those changed none of 60 runs, and was
dropped. Then real processes showed that failovers put the claimant out of its group. Once it stayed a standby, 14 runs of 144 were late. With the excuse 9 were, and
2 once a standby that has itself been away needs no second request from a client whose call is held up.
The first attempt to leave its lapses out of a silence took off too much, since a healthy server's next grant is always a little overdue.

None of this touches order: a wrong claim or dismissal costs a failover.

## The budget's scenario

`TestQuietServersThatFallSickBeyondTheBudgetHandTheirGroupsOver` failed under 2 or 3 seeds of 32. In both that were traced, the extra dismissal came 35 to 39 ms after
the server's sickness began, and was for silence. A first stall of 21 ms, on top of 10 ms between renewals, outlasts a lease of 30 ms. So the budget was right, and the scenario's
fault was not what its comment said. A stall of 18 ms now comes first, which stretches the lease, and all 32 seeds pass.

A server with a slow path is still dismissed outside the budget. Its handovers would each cross that path four times, and no successor inherits its trouble.
