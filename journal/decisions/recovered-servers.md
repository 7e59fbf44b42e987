# Using a recovered server again, and the waits that remain

Date: 2027-01-10

- **Problem.** A share that was cut stayed down for 30 s, while a busy neighbour moves on within seconds. And a server that had lost its
  groups never forwarded again while groups were pinned, or the balancer paused.
- **Choice.** A share's rest ends when trouble strikes another server. The store *reinstates* a recovered server that leads nothing.
  A client leaves a primary that says, late, that it is being replaced.
- **Deciding figure.** With a sickness that moves every 8 s among six servers at half load, waits were not normal at the third stop under
  4 seeds of 4 (a p99 of 128 ms under the first). Now 48 seeds of 48 are under 20 ms.

This supersedes the regrowth of [sick servers](sick-servers.md), and takes up [these leads](third-gains.md#leads).
[Settling](settling.md) supersedes a part of the rules for shares.

## Shares

Only load can show whether a weak machine has recovered, and a probe that fails costs a spell of queueing. A low share costs nothing
while the others have room. So the rest stays 30 s, unless another server falls from a whole share at least 3 s later: then the trouble has
probably moved, and the room is needed. Only a fall from a whole share counts, or two weak servers would end each other's rests for ever.
If both stay weak, the first pays for one more probe.

**What lost:** no rest at first, and a share that rises while the server's queue is within a round trip of the median
(`experiments/shares-follow-queues.patch`, for commit 4788087e). A recovered server was in use after 2 to 5 s. But the starved server and the narrow
link each failed 4 seeds of 4, as did the moving sickness. The starved one ran near its limit until a burst tipped it over. The narrow link
showed no queue until the balancer's first step, a fifth of a share, had filled it.

## Forwarders

Primaries know of a dismissal, but only the store knows of a recovery. So a server that registers anew and takes back no group is *benched* in its
record. The leader clears that with one entry, once the server has been ready for 3 s, is off probation and has a whole share. It does so only
if the server still leads nothing, so the usual failover costs no further entry. And some server must be busy, by the controller's measure, since only
a very busy tenant needs forwarders. Without that, two scenarios that demand an unchanged catalog failed under every seed. With 100 requests a second as
the limit, one still failed 2 seeds of 16.
No promise of order rests on this, so it has no model.
To trust a server after its probation would need no format, but a sick server that leads nothing is never dismissed again, and would forward for good.

## A lost zone beside a sick server

We traced the slowest call's packets under seven failing seeds. In four of the five with a lost zone, a stall of the sick server had taught the client
200 to 490 ms of patience. That server then said that it was being replaced, and the client waited through two more stalls for its redirect.

| change | seeds over 300 ms |
|---|---|
| none | 6 of 32 |
| the primary's own word brings a copy, even while false alarms are common | 2 of 32 |
| only this: a late word of a failover is taken for no queue | 3 of 32 |
| **both** | 2 of 40, and 4 of 48 beside the day's other changes |
| both, and news of an ousted server voids the queue that it showed | 3 of 40 |

In the three failures that were traced after that, the client had asked only dead servers and the sick one. It waited out 200 ms, and then one more stall.

**No mark of P286 comes off.** At commit cedeb57f, under seeds 1 to 48:

| scenario | bar, ms | failures | median | worst |
|---|---|---|---|---|
| a zone lost beside a sick server | 300 | 4 | 219 | 407 |
| two sick servers | 300 | 4 | 143 | 460 |
| a narrow link | 300 | 0, and 1 of the next 48 | 189 | 323 |
| an overload | 600 | 6 | 452 | 680 |
| all machines starved | 1,000 | 8 | 428 | 2,313 |

Before these changes the last failed 4 of 48, with 2,601 at worst; without the client's change it fails 4 of 24. A sixth of the fleet failed 1 of 16, and was not run again.
In all four traces of the starved fleet, some server had been dismissed, and the group was then handed over. In three, that seal
outlasted the 0.3 s for which a request is parked, and the patient client follows each move 0.2 to 0.8 s late. To move nothing while most machines stall is the next thing to try.

`TestServerThatDiesUnderASickLeaderCostsLittle` passed 96 seeds of 96, with 125 ms at worst. Its one earlier failure was not traced.

Seed 1638 waited 9.2 s at bdc97298, and waits 6.1 s after these changes, by chance. It has no single cause. Members waited 2.1 s before they restarted the store, and
took 2.2 s to be proven with two slow disks. Servers registered in 0.5 s. The group's primary was cut off from its clients, and was replaced after 1.7 s.
The group then went to a besieged server, which cost 1.2 s. One client's 400 tenants took 1.5 s more under loss.

## Real processes

On 32 cores, in turn with 0.3.0, at commit 7b3d0a41, which is before the changes above. Five clusters ran at once, each on its own cores. The host withheld 7%
of the CPU in 0.3.0's first run, and 2% at most in the rest.

| longest wait, ms | 0.3.0 | this build | aim |
|---|---|---|---|
| a surge of 130% for 5 s (`experiments/surge/real`) | 5,357, 3,248, 2,699 | 134, 242, 107 | 600 |
| in the second that begins 1 s after it | 605, 19, 203 | 17, 13, 13 | normal |
| percent answered during it | 91, 99, 96 | 100, 98, 100 | 95 |
| a server falls silent, 15 s after quiet clients met a delay | 1,677, 1,644, 1,642 | **125**, 98, 100 | 100 |
| idle clients under TLS, and one silent member | 442, 481, 452 | 55, 56, 37 | 100 |
| two silent members | 1,331, 1,342, 1,335 | 133, 134, 135 | 250 |
| a server falls silent 3 s after the store has stalled | 257, 265, 267 | 37, 20, 30 | 100 |
| just after 2,000 tenants are created | 160, 111, 155 | **134, 135, 139** | 100 |
| just after 20,000 | 338, 312, 317 | **271, 262, 246** | 100 |

The surge is 130% of the 64,000 a second that [an earlier entry](no-room.md) took for six servers with a sixth of a core each. Here they shared one core, and their
capacity was not measured again. Batches grow with a queue, so for this build it may be less of an overload. Its second run dismissed a healthy server.

**The gap after a large command is traced, and not mended.** In a trace on four cores, applying the delta delayed no server's round by 12 ms. But `allowForChanges` excuses a
silence by the time from the start of the member's step until most servers have confirmed: 76 to 97 ms for 2,000 tenants, and 132 to 193 for 20,000. Most of that passes before
any server has the delta, and the member's own stall is excused besides. The excuse should be the gap in the other servers' renewals. That needs a run at the
target's shape first, since the servers that confirm first are those with the least to apply.

**The target's shape was not timed.** All eight runs of `experiments/peak/one-machine` were stopped at a limit of 70 s, which we had set too low, while the host
withheld 15 to 50% of the CPU.

## Thresholds

One went, the slower regrowth of 40 s, and none came. Two rules came, which reuse the 3 s of `ReliefTime`, and two conditions in the client.
