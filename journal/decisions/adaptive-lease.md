# A lease that adapts

Date: 2027-01-04

- **Problem.** A dead server's tenants wait for its lease to run out, so the lease should be short. But on busy machines
  a short lease keeps lapsing.
- **Choice.** Each server asks for four times the longest delay that it has met lately, from 30 to 250 ms.
- **Deciding figure.** A killed server cost its tenants 43 ms against 305, though one run gave 205. On a noisy network
  the lease lapsed 5 times or fewer, and a fixed one of 40 ms about 800 times.
- **Superseded in part.** [lease-cost.md](lease-cost.md) changed the pace of renewals, the least lease of a large fleet,
  and the lease of an idle server. A congested server [no longer asks for the longest lease](end-to-end.md#what-went).
- **Superseded in part.** Leased requests and anchors [are gone](../bugs/leased-requests.md): every request is confirmed.

---

A dead server cost its tenants 305 ms, and 295 of those were the store waiting for the last grant of a 250 ms lease to run out.
A trial with a 40 ms lease gave 55 ms. But busy machines stall for longer than 40 ms, and one default has to suit both kinds.

All figures are from one 32-core VM with 5 members, 20 servers, 2,000 groups and 2,000 clients, through `experiments/failover/row.sh` or `tso bench`.
They are of builds from the day of the change, with few trials. Only the last section was measured across machines.

## The model came first

Each round now names its own length. That needs seven more rules in `spec/lease.pml` and `spec/freeze.pml`, and dropping any one gives a wrong answer.
The least obvious is that a server's lease is that of its *latest* granted round, even if an earlier one ends later. A client's anchor vouches for the
server's clock only since a confirmed round, and the clock may have frozen just before that round. The first version of the model missed this:
its long lease was too short beside its margins for the broken rule to matter.

## A fixed short lease, or an adaptive one

Under `--fault noise` for 15 s at 20,000 requests a second. A tenant-second is late if one of the tenant's calls in it waited over 100 ms.

| lease | p99, ms | p99.9, ms | longest, ms | late tenant-seconds | lapses | needless failovers | store CPU, µs a request |
|---|---|---|---|---|---|---|---|
| fixed, 250 ms | 72 | 113 | 307 | 962 | 0 | 0 | 22 |
| fixed, 40 ms | 108 | 178 | 319 | 4,549 | 889 | 0 | 38 |
| adaptive, first rule, halving after 1 s | 77 | 114 | 296 | 995 | 2 | 0 | 29 |
| the same, halving after 4 s | 74 | 113 | 266 | 937 | 0 | 0 | 29 |

Repeated at bc2e129, after the client had gained its [congestion wait](returning-overload.md), every lease did worse, and the order of the late tenant-seconds held.

| lease | p99, ms | p99.9, ms | longest, ms | late tenant-seconds | lapses | needless failovers |
|---|---|---|---|---|---|---|
| fixed, 250 ms | 394 | 532 | 1,188 | 4,280 | 0 | 1 |
| fixed, 40 ms | 286 | 565 | 1,312 | 11,286 | 784 | 0 |
| adaptive, the present rule | 391 | 532 | 1,138 | 4,184 | 5 | 0 |

We had expected the fixed short lease to lose through needless failovers. It had none. It lost because its lease kept lapsing, and tenants waited for
the next grant. Cheaper failovers would not have helped that. So the lease adapts, and the fixed one is `--lease 40ms` ([how to repeat it](../../experiments/README.md#in-the-history)).

## The rule

The lease is four times the longest recent delay, from 30 to 250 ms. The first rule was three times the longest *gap* between granted rounds, halved each second.
It changed for three reasons, which were reasoned and then tried in the simulator, not compared on machines.

- A gap includes the renewal interval, which follows the lease. So a long lease kept itself long. A delay leaves the interval out.
- One memory cannot suit all delays. A hiccup of 10 ms should be gone before the next failure, and a stall of 60 ms should be remembered until
  it can recur. So a delay counts in full for 32 leases of the length that it called for: 1.3 s for the first, and 8 s for the second.
- A delay longer than the cap is forgotten when it ends. No lease could have bridged it, and remembering it would make the next failover cost 300 ms.

What a server has learnt outlasts a revocation, so a stall that recurs within seconds costs one failover and is then ridden out.
An unanswered round needs no rule of its own, because a delay that is still going on counts.

On the quiet VM at 100,000 requests a second, once the load had started, 20 servers met 16 delays of over 5 ms in 35 s, and none of over 7 ms. So 30 ms is safe there.
A shorter lease would gain little: the store is done in 40 ms, and clients need 5 to 15 more.

Renewals stay at six a lease, so a member gets 200 a second from each server at 30 ms. To bound that, the least length grows with the fleet: 0.3 ms for each server.
The margin of a grant was a tenth of the lease plus 20 ms. It is now a quarter of the lease where that is less.

## What a failure costs

At 100,000 requests a second unless noted; the median trial and the worst, in ms.

| event | trials | its tenants | all others |
|---|---|---|---|
| killed, at bc2e129 | 8 | 43 / 48 | 16 / 20 |
| the same, another run | 8 | **205 / 418** | 13 / 157 |
| paused, at bc2e129 | 8 | 45 / **133** | 14 / 16 |
| the same, another run | 8 | 47 / **125** | 16 / 19 |
| killed, with `--lease 40ms`, at bc2e129 | 3 | 56 / 89 | 14 / 14 |
| killed, the first build | 6 | 59 / 67 | 15 / 16 |
| cut off, at 30,000/s | 3 | 57 / 172 | 11 / 13 |
| paused, by HTTP through another server, at 20,000/s | 3 | 43 / 45 | 8 / 11 |
| the same by gRPC | 3 | 46 / 47 | 16 / 17 |
| its successor dies as it takes over | 5 | 71 / 186 | 14 / 16 |
| a zone of three, with two members | 3 | 115 / 128 | 17 / 22 |

The worst trials of pauses and cuts miss the 120 ms that we wanted. They are unexplained; a lease that was still long after a delay would account for them.
The run that gave 205 / 418 is unexplained too. Its store took 40 ms as in the others, but calls waited up to 164 ms before its faults. One run of ten kills gave 275 / 534 while the VM's host withheld 457 s of CPU.
HTTP at 50,000 requests a second overwhelmed the machine, when the generator still opened connections without limit.

## What the long lease had hidden

Each of these cost more than the short lease itself, and each has a scenario in `internal/lab/sim/failover/lease_test.go`.

- **The client's congestion wait.** A busy client reads some replies late, took that for congestion, and held back its copies to standbys. A kill cost 256 / 416 ms,
  against 55 / 58 with the wait switched off. (That is one run each, and another run was as slow after the fix. The simulator shows the effect alone: 109 ms, against under 60.) Now a congested server asks for the cap, and a client takes no server with a short lease for congested.
- **Round trips that measured a stall.** A paused server wakes and answers a second's worth of requests. Its clients then left gaps of 200 ms, and its next
  pause cost 356 ms. A late reply from a server that has lost its lease or its group is no longer a sample.
- **An old idea of the lease.** A client hedges after half the lease, but one that seldom asks a server remembered the cap from that server's first second.
  With a dying successor that cost 152 / 203 ms. The client now goes by another server's recent reply.
- **A member's own stall.** With leases of different lengths, a member that woke saw one server as steady and all the others as silent.
  The time by which its tick is late no longer counts as anyone's silence.

A hedge after one round trip and one timeout, instead of two timeouts, made no difference (54 / 59 against 55 / 58), and was dropped.

## On busy virtual machines

Three fleets of 7 four-core servers and 5 two-core members each carried 350,000 requests/s (the peak's rate for a server; Zipf 0.7), at commit 1c3e8cd.
Each lease ran for 200 s on each fleet, in rotation, so for ten minutes in all. Every call was answered, with no violation and no needless failover.

| lease | longest wait, ms | p99.9, ms | late tenant-seconds | a dead server, seven in turn, ms |
|---|---|---|---|---|
| fixed, 250 ms | 167, 227, 139 | 24, 25, 24 | 3,408, 872, 819 | 298 to 347 |
| adaptive | 115, 218, 206 | 18, **41, 33** | 39, **7,638**, 668 | 134, **315**, 102, 75, 59, 66, 72 |
| fixed, 40 ms | 190, 228, 123 | 30, 43, 24 | 2,117, 5,811, 77 | 199, 219, 74, 79, 70, 83, 90 |

The adaptive lease's longest wait is no worse than the long lease's. **Its p99.9 is worse in two fleets, and its late tenant-seconds are worse in total: 8,345 against 5,099.**
One run gives most of that. The hosts' noise changed from minute to minute, and the order of the leases differs between fleets, so these runs cannot tell the three apart in steady state.

So the case for adapting rests on `noise`, where the fixed short lease has several times as many late tenant-seconds. On these machines we could not show that it beats the fixed short lease.
