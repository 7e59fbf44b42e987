# The store is several packages

Date: 2027-01-08

- **Problem.** `store.Member` had 398 methods in 43 files, and any of them could touch any field. Its life cycle was
  spread over flags. Nearly all its rules could be tested only through a whole simulated cluster.
- **Choice.** Give each piece of state a package that sees only the facts that it needs, and returns decisions. The map
  is at the top of [`member.go`](../../internal/core/store/member.go).
- **Deciding figure.** `Member` has 115 methods. For 300 seeds, the time of every simulated event, every value issued and
  the set of log lines are the same before and after.

---

**How it was checked.** A run's digest covers the time of each event, and one more random draw changes them all. The
simulator draws each time the core takes the grant path's lock, so even one more use of that lock would have shown. The
digests were compared after each group of moves, against the same base commit. They caught one mistake: the simulator read
a flag of the member by its name, through reflection, and 50 of the 300 seeds failed once the flag was gone.

Of the 89 bugs that are planted in the store, one no longer built after the move, and one was no longer caught, because
its test had been rewritten too weakly. Both were mended. That every edit still matches its file does not show either.

**How a part gets its facts.** Three shapes were enough.

| shape | where | why |
|---|---|---|
| arguments | `feed`, `walltime`, `reconfig`, `reserve`, `witness`, `reads` | few calls, each with a few facts |
| a value that binds the time and the catalog | `detector.Judge` | nearly every rule needs both, and the catalog is replaced now and then |
| the time is set once an event | `peers.Table`, `replica` | their methods are passed as predicates, as in `Count(Reachable)` |

Only the replica calls back, through three methods. It cannot return applied entries as a list: a delta must be published
while the catalog is as that entry left it, and the grant path must learn of a new era and of its dismissals at once.

**The life cycle.** `proven`, `installing` and the presence of a Raft node allowed eight combinations, and `installing`
meant three different saves. They are now six states and five transitions, and any other transition panics. The first
plan also made states of `serving`, `stale`, `blank`, `Outsider` and `Halted`. But those are read off the log, the
membership and the witnesses, several hold at once, and they change without any transition. To store them would be a
second copy that could disagree with the first. They are the named reasons for a transition instead. Being provisional
also stays beside the states, since it overlaps every state outside Raft.

**What it cost.** The store grew from about 5,600 lines of code to 6,400, for constructors, accessors and the calls that
a shell makes of the replica.

**What is still large.** `replica.Replica` has 231 methods. Joining, restarts, full disks and the latest membership each
read most of the others' state, so packages for them would pass that state around whole. Only fewer rules would shrink it.
