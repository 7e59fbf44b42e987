# What the outside check excuses, and what CI leaves out

Date: 2027-01-09

An independent reading of release 0.2.0 listed the places where a test or judge is weaker than its promise. This entry
settles those of the outside check and of CI (J37, J39, OC2), and fifteen disagreements among the documents.

## The outside check

| was | is |
|---|---|
| Six scripts waived the lag for their whole run, also where one member froze. | The judge derives the excuse from the record. It holds while failed disks leave no majority that can save, and for a second more. A freeze excuses nothing. |
| Episodes with most clocks wrong waived real time for their whole run. | The waiver begins when the clocks go wrong. It lasts, since so does their effect. |
| The breach of promise 18 was planted in a real group. If a command touched that, the run was invalid (OC2). | It has a group of its own. |
| A tenant that the balancer moved on, 20 s after an operator's move, counted as an undone command. | The judge reads `tso events`. Only the balancer's transfer of that tenant, out of that group, after those 20 s and before the status, explains it. |

Two things stay.

- **A starved run's waits are not judged.** The load's own process was late by over a second, so the waits measure the
  test machine. Such a run never passes: it is repeated once, and otherwise the check exits with 2.
- **CI runs no episode.** The check needs an idle machine for half an hour, and by design fails for known issues.

## Tests on request

CI now runs the cut of four minutes, the 5,000 seeds of `-sim.thorough`, the jitter between members, and several known
bugs' tests that were only slow. The third at once [showed a bug](../bugs/jitter-bars-the-leader.md).

The tests of `-lossy` stay out. They drop real packets at random, so no wait is impossible: the longest of 140 blackouts
took 9.8 s, on a busy machine. They would fail CI by chance. Each of their two fixes has an exact test that CI runs:
[compression](../bugs/large-deltas.md) and [the least timeout](../bugs/heavy-loss.md).

## The documents

| disagreement | settled |
|---|---|
| Order holds "whatever has crashed", but restarts can undo commands. | The promise stands. That takes several disks which forget, and the README and the operations guide now name the assumption. |
| The proof needs no clock, but R83 does. | The same: R83 takes two old disks. |
| A filled volume fails no save, or only on some file systems. | The guarantees name the conditions. No program can keep room on one that copies on write. |
| Lags and leads have bounds, and then exceptions. | The bounds stand. The lasting leads are listed beside them, and slow disks are called a breach (D1). |
| One restored member breaks no promise, but R56 is late. | The promise stands, and R56 is a bug against it. |
| Repeating a command does no harm. | It stands. `--must-be-new` refuses the repeat, as is now said. An `init` on empty disks repeats nothing. |
| No other tenant stays ahead, but a new one may bring a lead. | The stronger is true. Only a group's lead of seconds passes on, and never an advance. |
| Every client gets the same guarantees, but some miss the 10 s. | It stands, and C77, C78 and C290 are bugs against it. The API gives the 12 s. |
| An idle client learns members in 3 s, or 10. | 3 s stands, and anything longer is a bug. |
| Another cluster's refusal is retryable, or not. | The API says why an agent's is final, and points to I30. |
| What is answered without a leader. | Only the status, unless a command is given `--stale-ok`. |
| An old disk is as good as an empty one, but must be destroyed. | The guide prefers an empty one, and says why. |
| 10 or 20 million tenants. | Ten is the design, and twenty the hard limit. |
| Failovers have no jump, or one of 50 ms. | The guarantees' table is right. The changelog now gives its figure. |
| Two promises of the outside check cite sources that lack them. | Both stay, with true sources. |

## A starved roll (J43)

One run had suggested that 0.2.0 bears starvation worse than 0.1.0. Six members, three servers and their load were put
on one core, under the race detector, and the members restarted in turn. The machine's other cores were busy.

| build | the longest wait of each run |
|---|---|
| 0.1.0 | 11.2, 5.3 and 4.5 s |
| 0.2.0 | 16.1, 27.4 and 5.6 s |
| a501682a | 35.0 and 54.0 s; the third also missed the 10 s |

On two cores, 0.2.0 waited 0.1 and 0.2 s, and the newer build 0.2 and 1.1 s. So the suspicion holds: each build needs more
CPU than the last to recover. The tests keep their four cores, since the race detector multiplies the need. The cause
is not traced, and belongs with known issue P285.
