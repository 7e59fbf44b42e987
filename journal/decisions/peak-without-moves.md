# The peak on many machines, without needless moves

Date: 2027-01-10

- **Problem.** On many machines the longest wait was four times a thin echo's, and the balancer made over a hundred moves a second with no fault.
- **Result.** It now makes three to six, and [a move's wait is bounded](ending-seals.md). **The waits are no shorter, and both aims of twice the echo's are missed.**
- **Deciding figure.** The typical longest wait is 1.3 to 1.8 s, against 0.4.0's 1.8 to 1.9. It comes while a zone is down, and the survivors' links are full.

---

## The questions, each written before its run

One machine has no starved hosts and no network that queues, so it cannot answer these.

1. **Which of our own waits make the tail, and does the series work with a silent zone?** A third of the peak is enough: 20 servers use gatherers.
2. **With the balancer's and the seals' changes, do the moves stop, and what is left?** The same size, once for each batch of changes.
3. **At the whole peak, three times in turn with 0.4.0, are the aims met?** A call's wait depends on the slowest of 60 servers, so this takes the full size.
4. **Do the two changes of pacing gain anything there?** Keep the machines, and take them out one after the other.

## The table

All runs used `experiments/peak/series` and `report`, with whole Go clients of each build, under TLS. The peak is 3 million requests a second from 8,000 clients, on 60
servers, six members and 78 generators. The machines were [the same kind as before](where-the-time-goes.md): their network is tunnelled on their own cores, and their hosts withhold
CPU. One set of machines ran everything, and grew noisier as it went. A list has each run, a *triple* is the median, the 90th percentile and the last machine, and *typical* is the
longest wait of the median generator. Times are in ms. "Now" is 98c6a147, in turn with 0.4.0. Every generator reported, and no check found a fault in 204 million calls a run.

| | 0.4.0 | now |
|---|---|---|
| **moves a second, with no fault** | 138, 146, 186 | **3, 6, 4** |
| through all faults but the blackout | 103, 112, 131 | 15, 16, 14 |
| with no fault: median | 53, 58, 63 | 60, 63, 66 |
| to a server and back: the echo's | 20, 20, 20 | 20, 22, 21 |
| waiting there for a round, at the median server | 27, 28, 30 | 31, 30, 34 |
| **the limit:** the echo, and a probe from a server to a member | 33, 34, 35 | 34, 37, 35 |
| through all faults but the blackout: p99 | 326, 355, 340 | 340, 371, 355 |
| over the echo's; **the aim was 2** | 3.4, 3.7, 3.5 | **2.6, 2.8, 3.5** |
| the typical wait then | 1,909, 1,756, 1,818 | 1,845, 1,834, 1,346 |
| the same, of as many calls as the echo had (49,000 of 1.9 million) | 1,302, 1,246, 1,302 | 1,246, 1,302, 1,048 |
| the echo's | 908, 665, 701 | 538, 434, 464 |
| over the echo's, of all calls; of as many; **the aim was 2** | 2.1, 2.6, 2.6; 1.4, 1.9, 1.9 | **3.4, 4.2, 2.9; 2.3, 3.0, 2.3** |
| the longest of any generator then | 3,037, 2,736, 2,464 | 2,287, 4,303, 2,504 |
| typical, with no fault | 642, 789, 691 | 494, 1,075, 651 |
| a crash | 1,357, 805, 517 | 873, 743, 517 |
| a stall | 838, 1,037, 870 | 766, 674, 614 |
| a starved server | 567, 836, 844 | 715, 809, 586 |
| a killed zone | 1,179, 1,632, 1,468 | 1,647, 1,825, 984 |
| a silent zone | 1,881, 1,640, 1,815 | 1,809, 1,532, 1,333 |
| a blackout, with its 5 s | 7,643, 8,102, 8,041 | 7,475, 7,807, 7,902 |
| the longest of any generator then | 9,308, 11,512, 10,307 | 10,605, 11,554, 11,832 |
| failovers with no fault | 9, 8, 5 | 9, 7, 6 |
| cores in all servers | 52, 53, 53 | 52, 52, 52 |

So no call waited 10 s for service that was owed. The ratios move with the echo's figures, which vary more than ours, so neither their fall nor their rise says much.

### Phases, in the third run

| counted from the fault | `Dismissing` | `Dismissed` | successors lead | generators' calls there are served | the limit |
|---|---|---|---|---|---|
| a crash | 136 | 219 | 233/250/252 | 378/473/571 | 60 |
| a stall | 122 | 161 | 176/194/227 | 350/606/1,047 | 180 |
| a killed zone | 151/197/219 | 198/236/255 | 264/320/346 | 485/716/1,434 | 120 |
| a silent zone | 284/400/439 | 304/429/465 | 448/481/490 | 817/990/1,844 | 260 |
| a blackout: members start at 5,107, and have a leader at 5,888 | | | 6,115/6,147/6,351 | 7,676/8,167/10,374 | 5,200 |

A limit is a probe, two entries of 5 ms and one request at its limit. A silence adds the median lease, which was 160, and a zone the 40 to 60 ms by which its machines were
struck late. A stall's lease was shorter. In the other two runs a crash was dismissed after 77 and 70.

### What the machines did, with no fault

| % of cores | computing | sending: our kernel time | sending: the tunnel, with the echo | on disk | stolen | idle |
|---|---|---|---|---|---|---|
| servers | 11/13/14 | 12/13/14 | 43/45/46 | 0.1 | 4/37/60 | 27/38/43 |
| 0.4.0's | 11/13/15 | 12/13/15 | 43/45/48 | 0.1 | 4/28/63 | 27/35/46 |
| members | 8/9/9 | 7/7/7 | 27/34/34 | 0.7 | 21/50/50 | 41/50/50 |
| generators | 19/21/27 | 8/9/9 | 22/23/26 | 0 | 8/24/52 | 42/52/55 |

### Why the last were last

- **With no fault, one starved server.** In each run 40 to 67 of the 78 generators had their longest wait at one or two servers that had just lost 51 to 69% of their CPU.
- **While a zone is down, a full link.** That is where the typical wait comes from. The survivors get 75,000 requests a second each, which is all that their tunnels pass. The
  slowest had often lost little CPU. Relief goes by three times the median queue, and has nowhere to put the load.
- **"The tenant is being transferred"** still ended the longest call, with no fault, at 0, 44 and 21 generators. The second and third runs had a starved server that was being
  relieved. It is only a call's last reason. How much of those waits came before the seal was not measured.
- **In two earlier runs, one of each build, a generator fell 12 and 13 s behind its own schedule.** No call waited over 3.3 s inside its library. That machine had lost up to
  a third and a half of its CPU. The run of 0.4.0 also ended with 8,609 of its calls unanswered.

## Each change by itself

Earlier runs on the same machines, through all faults but the blackout:

| | p99 | typical | the echo's typical |
|---|---|---|---|
| 0.4.0, the first two runs | 299, 274 | 1,062, 1,508 | 429, 387 |
| in turn with those: fewer acknowledgements, and [a quicker gap](clients-budget.md) | 326, 262 | 1,353, 1,347 | 597, 386 |
| fewer acknowledgements alone, beside 0.4.0's 326 and 1,909 | 274, 312 | 1,261, 1,657 | 452, 616 |

Neither gain of the simulator showed, each change had a cost, and both are undone. A third of the peak, with 20 servers, ran first, on other machines each time:

| | moves a second, with no fault | p99; the echo's | typical; the echo's |
|---|---|---|---|
| 7f0a0d2c, before these changes | 118 | 194; 60 | 654; 480 |
| 9ae19c81: [no false zones](settling.md), and [bounded seals](ending-seals.md) | 2 | 441; 163 | 1,409; 457 |
| 0.4.0, after it | 116 | 441; 170 | 908; 342 |
| dcca09d7: a recovered server is loaded by steps, and a swamped one relieved in full | 1 | 262; 81 | 722; 283 |
| 0.4.0, after it | 85 | 251; 81 | 926; 310 |

The first row showed RV2 on real machines: nearly every move was for "the clients are in zone", though the zones were only names. The second's tail was worse than 0.4.0's: a
starved server that had just returned was given a whole load at once.

**The wrong guess** was that moves made much of the tail, since they ended so many of the longest calls. With an eighth of the moves, the tail
is the same. Most likely those calls had waited at a slow server, which was being relieved for that very reason.

## On one machine

`experiments/peak/slice` on 32 cores, at 8c399e8c, in turn with 0.4.0. That build still had both changes of pacing. The host withheld CPU from 0.4.0's first run.

| | 0.4.0 | 8c399e8c | the aim |
|---|---|---|---|
| `silent`: longest wait | 402, 169, 180 | **110, 109, 131** | 120 |
| `calm` | 35, 19, 25 | 23, 27, 22 | no worse |
| `full` | 2,451, 44, 31 | 55, 40, 34 | |
| `starved` | 49, 51, 51 | **62, 58, 57** | |
| `kill` | 36, 34, 38 | 39, 37, 45 | |
| `zone` | 81, 90, 90 | 87, 100, 89 | |
| `full`: a server's CPU over the echo's | 1.62, 1.55, 1.53 | **1.50, 1.46, 1.52** | 1.3 |
| `full`: a server's µs a request | 13.7, 12.2, 12.2 | 12.2, 12.2, 12.2 | |
| `full`: the store's | 3.4, 3.4, 3.6 | **2.8, 2.7, 2.9** | a fifth less |

The faults ran again at 98c6a147, without those two changes. The host withheld CPU from 0.4.0's first run again.

| longest wait | 0.4.0 | now |
|---|---|---|
| `silent` | 193, 188, 454 | **113, 111, 113** |
| `starved`, twice in each run | 54, 63, 48; 49, 47, 48 | 71, 56, 48; 51, 52, 54 |
| `kill` | 53, 38, 35 | 35, 34, 40 |
| `zone` | 109, 470, 95 | 85, 103, 100 |

So the median of `starved` is about 5 ms longer, though the ranges overlap. That was not traced.

## What stands in the way

- **A call crosses its server's queue twice,** as a request and as a round, and the echo once. A quarter of the requests are forwarded, and cross a second server's too. Where that
  queue is the wait, twice the echo's is the floor, before any gap. The probe takes 14 ms, yet a request is parked for 30, since its round must begin after it has arrived.
- **The queue is our own load.** Whatever shortens it shortens the echo's wait as well, and leaves the ratio.
- **These machines have no room for a zone's loss** at 3 million a second. The tunnel takes 43% of a server's cores, which is all that it can use, and the oracle 23%.
- **A server's CPU** is [three quarters the kernel's](needless-wake-ups.md).
- **What is ours to gain:** a silent zone's servers are dismissed one by one, each by its own lease, over 150 ms. Callers are served 0.15 to 0.4 s after successors lead. A restart
  of the store spends 0.8 s before it has a leader.
