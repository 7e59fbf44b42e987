# Plots: mishaps that need a past

Date: 2027-01-05

- **Problem.** Random faults hardly ever build a history, such as members that have been replaced. So 56,000 simulated
  runs missed bugs that a review found by hand.
- **Choice.** One run in three also plays a *plot*, a scripted mishap with such a history.
- **Deciding figure.** On the old rules, 157 of 3,000 runs then failed. Every one of them had a plot.

---

A review broke forming and restarting by hand, in ways that 56,000 random seeds had missed. Random faults hardly ever supply
a past, such as members that have been replaced. And the judge excused any lost entry once a disk was old.

**The choice.** One run in three now has a [plot](../../internal/lab/sim/plots.go), which it plays among its other faults. The judge keeps
[its own record](../../internal/lab/sim/witnesses.go) of the log's history, and checks each election of a restart against what the processes in reach remember.
Before [the rules were rewritten](witnesses.md), 157 of 3,000 seeds then failed. None of them was among the 2,026 that had no plot.

| plot | runs | failed | most often |
|---|---|---|---|
| most disks are empty | 139 | 49 | a new cluster formed, or took an init, beside witnesses |
| disks of an earlier membership | 277 | 15 | a process went over to the second store |
| another cluster at old addresses | 132 | 27 | a tenant was called unknown |
| a longer lease is lost | 133 | 7 | a timestamp went back |
| the best log is on a slow disk | 157 | 59 | a lesser log was elected |
| a change of members is interrupted | 136 | 0 | in a search of this plot alone, the store stayed down in 2 runs of 777 |

## Two plots that found nothing at first

- **The slow disk, in 77 runs.** Later entries had saved the commit index, so the holder's heartbeats already stopped the election.
  Now the power fails just as a command is confirmed.
- **The interrupted change, in 377 runs.** The cut was timed from the command, and the change had mostly been committed by then.
  Now the message that carries the change brings on the cut.

## What they found in the new rules

Each has a scenario in `internal/lab/sim/recovery/witnesses_test.go`.

- With every old disk present, a restart came before the servers had been asked. A review found this too.
- A member's old disk named former members to a new server, which joined the other cluster at those addresses.
- A member that had returned from a second store waited for servers to reach a position in that store's log, and so took part in no failover.
- After a blackout just as the cluster formed, its own servers counted as witnesses of another cluster, for ever.

The last search, of 8,000 fresh seeds, gave no wrong answer and one miss of the 10 s, in a run without a plot.

## Where the judge was wrong

- It read a winner's term from its disk. Raft can elect a candidate whose own vote is not yet saved, so the judge now reads the request for votes.
- It called a tenant gone as soon as a restart had elected a log without it. An earlier lease may run until the era opens.
- It held a second election against a log that an earlier one had chosen with no witness in reach. No process can tell such a log from a whole one.

## What is not judged

- A call during which a second store answered its client. Such a store started in 43 of those 8,000 runs.
- The other cluster never has tenants or servers. A process whose command line names only that cluster could not tell it from its own.
