# What seeded runs judge, and what they excuse

Date: 2027-01-09

Seeded runs [judged less than was promised](../bugs/weak-judges.md). They now judge promise 11, and excuse single values
where they used to avoid a fault. The first 200 seeds found [a jump of 2.2 s](../bugs/jump-after-a-slow-release.md).
This supersedes the narrowing of old disks in [siblings.md](siblings.md).

## Steps

The judge reads the floors in the catalog, since a run's few clients would miss most jumps. It keeps its own count of
what each member knows, from the renewals and grants that pass. To ask the product would excuse a member that never learns.

The first version took the guarantees at their word: a restarted member knows after a few renewals. That failed about
one seed in a hundred, and the product was right. A restarted member cannot tell a server from a clone of its memory, so
the server must hear both that member and a majority that remembers. That is known issue J53.
The judge also excused a member whose datagrams had just been blocked, until
[that was fixed](../bugs/jump-while-heartbeats-move.md).

## Lag

A value may be a second behind the start of its call, and 50 ms in a primary's first second, plus its freezes.
The 50 ms apply to values above the new primary's floor, since any other is an earlier primary's, and was only slow to arrive.
They found [a slow clock that was not outvoted](../bugs/slightly-slow-clock.md).

| excused | why |
| --- | --- |
| No majority has been up and linked to the server, from 1.5 s before the call until its end. | The store cannot save for it: D1, D19, J52. |
| That majority came together in the last 10 s, and has in fact saved nothing for a while. | An election without UDP took 3.3 s in one seed. |
| As much as half of the members' wall clocks have been behind in that time. | Real time is by most of the store's clocks. |
| As much as faults have delayed the way to the server. | A far server lags by half its round trip. |
| The simulator has biased the server's time back. | That is a trick to expose lost floors, and no fault. |

The first two rows are wider than the promise, since they last for 1.5 s after the store can save again (J58).
Scenarios in `clocks` judge the wait of 3 s itself. An advanced tenant's lag is judged without its offset.

## Old disks and second stores

Both exceptions are known issue R5. No rule can prevent them: processes that have all forgotten, and hear nobody who
remembers, see just what they would if nothing had happened.

- **Any old disks may come back,** and every run may advance tenants. If a restart that may lose entries lowers an offset,
  the judge strikes out that tenant's values which bear it, once it has judged them. Its other values, and all other
  tenants, are judged. So is the restart: a witness in reach fails the run, unless the operator has overruled it.
- **A second store's own values are not judged.** Before, neither was any call during which that store had sent the client
  anything. A new plot starts such a store in 37 of 4,000 runs, where it was 1 of 2,000. That a client which knows of the
  change refuses those values is left to the scenarios in `members/milestone_test.go`.

## The shell's paths

| production | seeded runs |
| --- | --- |
| batches, hang-ups, and links that report a backlog | each in three runs of four |
| a live process's closed link, and distrust after a revocation | faults |
| copies in datagrams of deltas and raises, while a connection is stuck | every run |
| tunnels where TCP is blocked | none |
| a fixed room, and compactions that fail | one run in four |
| datagrams that are encoded after the event | one run in 32 checks that none changes |
| large messages, which are completed and replayed outside any event | 60 seeds of a build in which all are large |

The limit of a large message is a constant. An overlay changes it, so the product needs no switch.

One seed missed the 10 s for want of those copies. A leader with no working connection went on committing in datagrams,
and servers kept to it as the only member that could commit. A starting member also asks only that leader for a log, and
so cannot join until the connections work. That remains.

## Fleets and links

Half of all runs gathered their rounds already, by a lower threshold. One in forty now has 16 to 20 servers and the real
threshold. Service is owed within the documented 2%, 25 ms and 100 ms. But the sluggish links added 7 ms on average, and
25 ms only at most. Half of them now add 25 ms to every message.

## Narrowed excuses

A later reading found six excuses [wider than their promises](../bugs/wide-excuses.md). We first logged every use of
those of time in 2,300 seeds. One run needed the blocked datagrams, and none the frozen primary. No lag outlasted its
cause by over 0.8 s.

| excused before | excused now | still wider than the promise |
| --- | --- | --- |
| Any wait for a written-off disk, while the record named it. | The same. But the run fails if a working majority leaves the record out of date for 2 s, which is D241's bound. | The 2 s count only while one majority is up and linked, and hears no other member or has lost the diskless one for good. |
| A majority with a diskless member, while any of them was not serving. | Only while one has not served since its process started (D240). | |
| Any lag for 3 s after the store could not save. | For 1.5 s. | Yes: that is J58. It follows an outage of any length, and allows any lag. An election may add up to 10 s, while nothing is saved. |
| A jump for 1 s after UDP between members was blocked. | Nothing. | |
| The error of two slow clocks, or one and two servers', until the run ended. | That of half of the members' clocks, until 1.5 s after they are right. | By those 1.5 s. Lag is also measured from true time while most clocks are fast. |
| A second's lag under a new primary whose clock had frozen. | 50 ms and the length of its freezes, up to a second. | It lasts for the primary's first second, though the next round corrects the clock. |
| All of a tenant's values from a lost advance until the restart. | Only those that bear the lost offset, and only against values from after the restart (R5). | The judge still forgets any advance of that tenant which was confirmed after the lost one. |

The judge of the record first took a member for lost once it was cut off. That failed one seed of 1,200, in which late
copies of a leader's messages put off the election for 1.9 s. It now goes by what has arrived.

Ordinary seeds seldom lag, so we also ran 3,300 with many more steps of clocks, freezes and hung disks. One failed, by a
lag of 53 ms under a new primary. Four clocks of six had jumped a minute ahead, and a fifth was a second slow. It is not
traced, and the wider excuses did not cover it either.

## Seeds that failed

Four of about 34,000 fresh seeds failed at 71f82ba8. None gave a wrong answer.

- 7100030188 and 7100032083 [miss the 10 s](../bugs/seeds-that-miss.md).
- 7100032051 jumped 11 ms further than it may, because [servers' votes ran ahead](../bugs/servers-votes-ran-ahead.md).
- 7100032378 jumped 56 ms further than the judge allows, in a group that was 4.3 s ahead already.

Later seeds, which replay at 061707fe:

- **8100033331 and 8100056284 were false alarms.** The judge dropped its records of the servers at an init. It then took
  every serving member to have seen each server register, though one had joined later and was not yet vouched for (J53).
  It now keeps those records. Our first guess was wrong: that the groups had counted on for unanswered requests.
- **8100045897 jumps 138 ms too far,** in a group that was 1.6 s ahead. The store carried the running ceiling, since too
  few members said what the server took. The judge counted three that knew. One of them had restarted, and another had
  been cut off until 42 ms before the dismissal began. The fourth member was being restored again and again. That looks
  like J53, but which member did not count was not traced. The seed still fails.
- **8100050058 leaves the record of a diskless member out of date for 2.8 s.** The leader was among the lost minority, and
  the election took 2.2 s, with 100 ms added to each sync and up to 25 ms to each message. So D241's window is longer
  than 2 s there. The judge keeps its limit, and the seed still fails.

In all, the 76,000 seeds from 8100000000 ran on successive commits from 2732d27b to fc5ee8fe. None gave a duplicate or a
step back. Ten missed the 10 s, nine failed the judge of jumps, one lagged by 1.001 s, and one left that record out of date.
8100069191, 8100073057 and 8100074624 are not traced.

## The servers' vote counts toward real time

Date: 2027-01-10. Seed 566 failed with a timestamp 5.8 s behind. Four members of six were at work. Two of those, and both
servers, had wall clocks that were a minute behind. The store went by the servers' vote, as the guarantees say that it does,
and that code is as in 0.3.0. The judge took real time from all six members, two of which nobody could hear.

The store sees the same in a run whose absent members are behind too, where the judge expects the lag. To follow the faster
pair would let two fast clocks drag timestamps ahead for good. So the judge now allows such a lag, but only while half of
every majority at work, and most servers, are that far behind. This excuses more than before.

The guarantees had the servers' vote, but not the lag that follows from it. That sentence is new, so the promise is narrower
on paper. An independent reading also found the judge too wide: `votedBehind` counts servers that are dead or out of reach,
and does not demand two voters.

**Narrowed since.** A slow server counts only if it ran, with a working link to a member of that majority, within the time for
which a member keeps a vote. It takes two such servers, and a majority of those that are listed or run. Seeds 1 to 2000 pass.

**The account of seed 566 above was wrong.** A first narrowing asked for servers that every member of the majority hears, and
566 failed again. A print in `Tally` showed why: three of the four members, the leader among them, had one vote of two and no
decision. One server was cut off from them. They went by the slower of the middle two clocks, which needs no servers at all.
The seed passes because the fourth member heard both servers, and the guarantees' sentence is true of it.

So timestamps also lag when every server's clock is right, if the servers cannot decide. In a scenario with one server left,
they stood still: 29 s behind after 30 s. The guarantees did not say so. That is now the known issue J59. The judge does not
excuse it, so a larger search may meet it. To follow the faster pair would let two fast clocks drag every tenant ahead for good.
Members that saw the two clocks jump back could know better, but not after a restart, and that was not built.
