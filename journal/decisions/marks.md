# Servers halt a store that has gone back

Date: 2027-01-08

- **Problem.** With every member restored from a snapshot of its machine, a client went back 57 s, or a confirmed tenant
  was lost, though every server noticed. And a server that restarted forgot all that it could have objected with.
- **Choice.** Members give servers signed *marks* of their log, and servers keep them in a file. A store that lacks a
  mark's entry registers no server that holds it, and halts. It needs an operator only if a command is lost.
- **Deciding figure.** Each of the 7 planted bugs breaks a scenario, and `spec/marks.pml` finds a wrong answer without any
  one of its 9 rules.
- **Superseded in part.** A mark no longer expires with the trail: see [histories](histories.md).

---

## How we knew

Scenarios in the simulator restored all members beside running servers. Each server was told that its links had forked,
and merely registered anew. Its renewals named entries that the store lacked, but a serving member had to ignore that,
since it may lag. And `old-membership`, in the outside check, gave duplicates in every shape: its one server that knew of
the change had restarted.

`spec/marks.pml` came first. The options below were reasoned, and not built.

## What shows that the store went back

| option | why not, or why |
|---|---|
| The position in each renewal | A restored store writes other entries at those revisions, and one election puts it after all of them. It works only if a server speaks within the first few entries. |
| A majority says that the server's links have forked | So it does to a server that is the copy. And it says nothing to one that has restarted, or been revoked. |
| A digest in every delta and grant | Exact up to the last delta, but a whole view needs a question to the store anyway, and the grant path would need the trail. |
| **A mark that is exchanged for a later one** | Chosen. Two datagrams a second for a quiet server, and 40 at most. It can lag the view by 0.1 s. |

The leader checks the mark as it proposes a registration. A check beforehand by the server would cost a round trip, and
the store could go back between the two.

## Who may halt the store

Two servers' unsigned word would do against one stolen key. But a cluster with one informed server would stay
unprotected, and two stolen keys could halt any. The members already share a key, for milestones. With it one server is
enough, and none can lie, so the count of witnesses was not built.

A halt is no new state. The member leaves Raft as if it had started again, so the restart's wait for witnesses, its
status and `tso member overrule` all apply. A member that halts by mistake joins again by itself.

## What the first version got wrong

- **Every loss waited for an operator.** `TestTwoOldDisksAndOneSlowClockSendNoTimestampBack` then failed: two disks that
  lose only their last ceilings in a blackout had been survivable. So a mark also names the last operator's command, and the
  horizon. If that command is there, the restart passes that horizon and goes on. This also keeps order under slow clocks
  after an overruling, which nothing did before.
- **A read was taken to prove a loss.** It may pass over a removal of a member that few have applied, behind which more is
  committed. The simulator's new check for false halts found that in its first run.
- **A halted store listed only its first witness,** since it can confirm no further proof. Real processes showed it.
- **A file from a lost era held up the restart that its own mark had caused,** in 3 seeds of 20. The remembered
  membership named that era's restart as its last update. A server now takes only the change of members from it.
- **Running servers held up that restart too,** by the positions in their renewals. A fleet that had run in a lost era
  used to register anew, and now waited for good if the halt came first. After a halt, only marks decide. The price is
  that a command of the last 0.1 s before the store went back can be lost without an operator's consent.
- **After a change of members, a server with its file could never register.** Members reused a whole view from before
  the change, which the server took for a second store's. The outside check found that; 3,000 random runs had not.
  Members now encode a new one after a change.
- **A store that went back to one snapshot twice, with its clocks, took the same era twice,** in 4 seeds of 8. Running
  servers took the new history's positions for their own, and never served again. A restart now skips every era that a
  server remembers. To rise above the marks' eras was not enough, since a running server shows its mark only once a
  second. Its renewals come sooner, but may lie, so they can only make a restart skip a number.
  `spec/eras.pml` models this.
- **A zero mark reached the log of a cluster at version 2,** and stopped the released build. It is a pointer now.

## The file

It holds the mark, the membership and the revoked keys, and is rewritten when the mark changes, by a goroutine that
nothing waits for. At first any committed entry brought a new mark. With 60 servers that is every entry of 60 a second,
so each would have sent 20 marks and written 10 files a second. Now only a change of the view does, and otherwise a
second's passing.

| where | why not, or why |
|---|---|
| Only with `--data` | Built first. A server that is started as before then has no defence. |
| The working directory | It is `/` for a service, and differs between two starts by hand. |
| **The user's state directory, or else `/var/tmp`** | Chosen. A service's user often has no home. Another user's directory there is refused, since its file could revoke any key. |
| One name for the file | Two servers of a machine would share it, and a cluster that empty disks formed would erase it, revoked keys and all. The name has the address and the cluster's ID. |

Under Kubernetes it is in an `emptyDir`. A claim would outlive the pod too, but it ties the pod to a zone, can keep it
from starting, and cannot be added to a StatefulSet that exists. (Superseded:
[it now has a claim](../bugs/pods-lost-the-servers-file.md).)

Most of the simulator's scenarios give servers no file. About twenty stage a loss that nobody remembers, and files
either stopped the store before their point, or would have made up for the mistakes that they look for. Three random
runs in four have files.

Members take no revoked keys from a server's file, since a thief could then revoke everyone. So after the loss of every
disk, only servers still refuse them.

## Where no witness can know

- **Two restored members, on the side of an old primary and a member that missed the failover.** No process there has a
  later mark. They see what they would if the others had died, and the 10 s then demand service.
- **Half of the clocks fast, with a member down.** Servers' clocks are asked already. Four of the seven that run agree, as
  they would if the other three had fallen behind. Marks say nothing of time to come.
- **Old disks, and no server with a file.** Nothing that runs remembers.
- **A mark older than the trail,** of 256 entries. Servers have by then used the store for that long. Entries that no server
  proposes do not count, up to 16,384.

## What else could narrow those limits

These were reasoned, and not built. [Telling a copy from its original](../bugs/copies-without-a-witness.md) was built.

- **Confirm a command only once a server has synced its mark.** A command must succeed with no server running, as the
  revocation of the last one's key must, and a server need not be able to write its file. So the wait would need a limit,
  and would guarantee nothing. With a limit it would close most of the last 0.2 s, and add that much to each command. That
  [has since been built](../bugs/advance-was-in-no-file.md) for advances, which are rare.
- **Wait for a server with a mark after every blackout.** That would cover snapshots of volumes too. But a store that is
  whole, and whose servers have lost their files, sees the same, and owes service.
- **Spare the needless copy of a log below cluster version 4.** The catalog then records only its latest restart. Take a
  member whose last command is older than the trail, and than that restart. An earlier restart may or may not have lost
  the command, and the trail is the same either way. To skip the copy could destroy the only record of that command.
