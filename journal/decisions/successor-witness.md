# A restored cluster is a witness against the one that it replaced

Date: 2027-01-08

**Superseded in part:** the old store now [halts whatever its log shows](restore-leads.md).

- **Problem.** A region lost power, was restored elsewhere, and regained power. The shipped units start at boot, so both
  clusters served, and timestamps went back 5.2 s. Both said that all was well.
- **Choice.** The new members call the old addresses every 250 ms. A store that hears two of them does not restart, or
  halts, but only if its own log shows that it was stopped during the restore.
- **Deciding figure.** After an outage a store listens for 2 s before it restarts, so a call fits from any region, and the
  old cluster serves nothing. `spec/successor.pml` gives a wrong answer without any one of its ten rules.

---

**Which old store must stop.**

1. *Any that hears two members.* Built first. But release 0.1.0 can rehearse a restore only with
   `--old-cluster-stopped`, from where the live cluster cannot be seen. Such a copy would halt every tenant on the day
   that a firewall opened. `--drill` helps only those who have heard of it.
2. *Only one that is starting* (reasoned). It needs no clock. But a region's power can return before its network, and
   that store would serve for good.
3. *One that is starting, or was stopped for the restore.* Built second. A forgotten copy then kept the live store from
   restarting after any blackout, as an independent check showed on real processes.
4. *Only one that was stopped for the restore.* Chosen. The catalog keeps its last 16 gaps of 10 s or more
   between entries, and a call says when the restore began. The comparison allows the 10 s between the two clusters'
   clocks that a restore assumes anyway. With worse clocks the restore is itself unsafe.

The price of 4 is that a cluster which was merely cut off goes on serving, even after a restart, where 1 halted it. That
case and a rehearsal give both clusters the same history, so no rule can halt one and spare the other. Both clusters
report it.

A member does not halt by its own last entry: one that was down during a rehearsal would halt alone, and stay so. It only
withholds its vote in a restart, until it has copied a later log.

**How long a store listens.** At first it was the usual 500 ms, which left a call 250 ms. But a call under TLS takes
three round trips, so from another continent it came after the first timestamps. A store whose last entry is 10 s old
now waits the 2 s that it would for a missing member. That adds 1.5 s to such an outage, and nothing to a brief one.
On real processes under TLS, a round trip of 300 ms had let the old cluster give 23 timestamps, and the new one's were
then up to 5.9 s behind. Now it gave none at 400 ms. But with some 70 processes on four cores, the first calls took over
3 s, and it gave 5.

**Tried and rejected: 5 s after an outage of 15 s.** `TestReplacedStoreServesNothingThoughItsSuccessorsCallsAreLate`
then passes. The simulator's blackouts are seldom that long, so the cost was measured by treating each as if it were,
under seeds 1 to 300. With 2 s no run was late, and none was a near miss. With 5 s one broke the promise of 10 s, and
14 were near misses. No wait is enough for every delay either: until a call arrives, the store sees an ordinary blackout.

**Two members, by a call of their own.** One key may be stolen. The calls avoid the links between peers, along which
a member would take the other cluster's secrets and revocations. Each dials afresh, since a dial that began while a
machine was off is not answered when it starts. Six members make 144 dials a second to six addresses, until
`tso member forget-replaced`. No timer ends them, because a disk can return after any time.

**The restore's own wait.** The calls begin after 15 s, in which the old cluster could start and serve. So the command
keeps looking for it, and gives up if it answers.

**Rejected: a store that waits for an operator after any long blackout.** It needs no reach, but breaks the promise of
10 s in every blackout that has no restore.

**Advances by tenant.** A bare `--advanced-to` set every tenant ahead by the backup's age, for good: 63 s for a backup
one minute old. `TENANT=TIMESTAMP` edits the backup's offsets before it is sent, so the store needs no new rule. A
member's log named only the furthest tenant of an entry, which would have sent the others back. It now lists them all.

**What else could narrow [the restore's assumptions](../bugs/restore-assumptions.md).**

| idea | outcome |
|---|---|
| An advance writes a backup | Not taken. The command has no place that is known to outlive the cluster, and `Admin` has no file at all. |
| A restore that advances writes the new backup | A receipt instead. A backup helps only if it is chosen, and a receipt stops the restore of any old file beside it. |
| A second `init` is refused | Running processes refuse it already. Once every disk and process is gone, it looks like the first. A server's file must not count against another cluster, or each restore would need it removed. |
| Callers must name their cluster | Not taken: it breaks every documented caller that names none. |
