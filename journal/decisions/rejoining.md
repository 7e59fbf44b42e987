# How a store member comes back

Date: 2027-01-04

- **Problem.** Raft assumes that a disk never forgets, but a store member may return with an old disk that looks like a
  good one. Its vote could then lower a ceiling.
- **Choice.** A starting member never trusts its disk: the others send it their log. If no leader can be had without it,
  the members restart from their disks in a new *era*, and lift every group past all that lost entries can have allowed.
- **Deciding figure.** None; reasoned.
- **Superseded in part.** A follower now [keeps a log that matches](store-failures.md#members-logs). Every restart lifts
  all groups [by the clock alone](offsets.md#the-horizon-needs-no-steps). [Witnesses](witnesses.md) limit who may form
  or restart a store.
- **Superseded in part.** A restart now waits for [enough members](../bugs/old-disk-lost-entries.md).

---

Raft assumes that a disk never forgets. Ours may come back empty, old or torn, and an old disk
looks like a good one. A member that votes on it can elect a leader with a lower ceiling. All of this entry
is reasoning; the simulator's findings are in `simulator.md`.

## Options for an ordinary start

1. **Detect bad disks, and rejoin them under a new Raft ID as a learner** (the plan we started from). A
   starting member has its nonce committed, then joins with its own log, ignoring low terms and the commit
   index of heartbeats until proven. A disk that is short or conflicts takes a second path, with three
   configuration changes. That is two mechanisms, and the second runs so rarely that it would rot.
2. **A new Raft ID at every start**, swapped by joint consensus. One mechanism, but each restart opens a
   window in which the old majority and the new are both needed, and a blackout has to find out which
   configuration each disk believes in.
3. **Keep the ID, and never use the disk.** The others commit the nonce; one of them sends its whole log,
   which replaces ours.

We chose 3. Writing down option 1's special cases showed that each exists because the member holds a log
that ends before its nonce. Hand it one that includes the nonce and they all go: the leader's record of what
the old life acknowledged is below the nonce, so heartbeats cannot commit too much, and the member is proven
the moment it starts Raft. The price is a snapshot a restart, a few hundred KiB at 40,000 tenants. Every
restart, in tests and in production, now takes the path that an empty disk takes.

## Options when no leader can be had

1. **Our own election outside Raft**, in which the best disk becomes a snapshot that everyone is handed.
   Tempting, since admission does the handing already. On paper it lost writes with no disk at fault: a
   half-finished attempt leaves a snapshot with a high term, which a later attempt prefers to a history that
   went on committing. Mending that means ballots and promises, which is Raft's election again.
2. **Raft's election, with a flag on members that are unproven.** The flag has to spread: a proven member
   elected by an unproven vote may crash before it records the restart, and be elected again by proven votes.
3. **Put the flag in the term.** The high bits of a term are an *era*. An unproven member goes in under a new
   one, and Raft spreads it to all who hear. The catalog accepts nothing in a new era until a `Restart` entry.

We chose 3. Eras come from the store's clock, since lost entries may have had terms that no survivor saw.

Three things we got wrong on the way:

- *Divergence is silent.* A member that missed the restart may hold committed entries that the new history
  lacks, and the library answers "I match up to my commit index" without looking. So a follower never takes
  appends from a later era; it asks for the leader's whole log, which is admission again.
  (It now [keeps a log that matches](store-failures.md#members-logs).)
- *Promises to lost incarnations.* We first had each member stay quiet after a `Restart`. But a member that
  restarts just then has forgotten that it should, so every start would have had to stay quiet for a lease.
  Instead the leader waits out one lease before it proposes the `Restart`.
- *Lifting only when a member is absent.* If all three disks are old, all take part and all agree. So every
  restart lifts each group past its own ceiling plus the time that has passed. Only a restart that could not
  compare every log also lifts all groups to the highest one.

Forming a cluster turned out to be a restart in which everyone is empty, so it has no code of its own.

## Elections are timed outside the library

The library draws its election jitter from `crypto/rand`, which a simulator could tame only one seed a
process. We tick it only in leaders, and call `ForgetLeader` and `Campaign` from our own timer. That also
lets the timeout grow with the time that a sync takes.
