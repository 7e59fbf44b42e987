# The peak and the target, on many machines

Date: 2027-01-08

- **Problem.** The brief's peak had run once, with waits of seconds that nobody had traced. The target had never run.
- **Result.** The target runs at its full rate, after [one collapse](../bugs/crowd-at-the-members.md) was mended. No check
  found a wrong answer. The aims for waits are missed, and some calls took over 10 s.
- **Deciding figure.** With the same load on each machine, the typical longest wait was 0.2 s on 27 machines and 2.3 to 3.8 s
  on 110, among which two servers were starved of CPU.
- **Superseded** by [a later series](where-the-time-goes.md), whose figures the documents now have.

---

## The questions, written before the runs

On 32 cores, 60 servers at 100,000 requests a second already use over 20 cores, and whole Go clients cost 60 to 100 µs
a call. So one machine offers a thirtieth of the peak, and its loopback neither loses nor delays. It leaves these open.

1. **Why do some calls wait for seconds at the peak, with no fault?** Release 0.1.0's did, and neither one machine nor the
   simulator shows it. Each machine's load matters, and not their number. So try a fifth of the peak first: 12 servers
   and nine generators, each as busy as at the peak, with the machines' CPU and dropped datagrams counted.
2. **At the whole peak, are the promises kept through the five faults, and are waits shorter than 0.1.0's?** That takes
   60 servers and 44 generators, with three runs of each build in turn.
3. **Do the target's counts and rates run at once?** Those are 10 million tenants, 50,000 clients, 100 servers and 5
   million requests a second. On 32 cores, 100 servers behind the zones' relay kept 27 cores busy, and none of three
   runs finished in 100 s. Raw clients would need fewer machines than whole ones, but have no streams, which are what a
   crowd turns to in a blackout. So it takes 100 servers and 72 generators, each as busy as at the peak.

The first run for question 3 [collapsed](../bugs/crowd-at-the-members.md), which adds one:

4. **Do the fixes hold against 50,000 real clients?** One machine shows that only for a few hundred, behind a made-up limit.
   The members' load depends on the clients and not on their rate, so try a fifth of the rate first, with 20 servers and 24
   generators. Repeat the whole target only if that holds.

That run did not hold either. It showed a second limit, a member's one reader, which is now mended. Its 20 servers were
also overloaded, since each had five times the target's clients. So the smaller fleet cannot answer question 3.

5. **With those fixes, does the target run with no fault, and at what rate does it come through the faults?** The members get
   eight cores, since the network's tunnel takes over one. Run 5 million a second with no fault, and half of it with faults.
   Go on to the faults at the full rate only if both hold.

## The answers

Release 0.3.0's `docs/performance.md` has the new build's figures: the peak at dd3d85e7, and the target at
d2152258. *Typical* is the median, over the generators, of each one's longest wait. Old is release 0.1.0.

### 1. Long waits go with a starved server

| a fifth of the peak, at 71436882; one run each | p99; the echo's, ms | typical, s |
|---|---|---|
| old | 170; 81 | 0.16 |
| new | 81; 43 | 0.17 |
| new, through a crash, a stall, a merge and a lost zone | 106; 41 | 0.16 to 0.24 |
| new, with raw clients at 83,000 a second for each server | 286; 58 | **1.70** |

In the last run, the host withheld 52% of one server's CPU, and at most 16% of any other's. The waits fell from 2 s to 0.6 s
while the balancer left that server few groups. In the first run of the whole peak, two servers lost 59 and 55%. Every
generator has clients of every server, so one such server sets the longest wait of all. The store dismissed one of those two
four times in 33 s, and it got groups back each time. That the client's gap of three times a queue makes up the rest is a
guess. We did not replace the starved machines, which would have tested all this. A server that is dismissed again and again
should probably get less load for longer.

### 2. The peak

| three runs each, in turn | old | new | aim |
|---|---|---|---|
| p99 over the echo's | 3.8, 4.0, 3.8 | **4.8, 3.7, 2.3** | 2 |
| typical, no fault, s | 3.1, 3.1, 3.6 | **2.3, 3.8, 3.3** | 0.5 |
| a crash | 2.0, 2.3, 2.4 | **1.6, 2.0, 1.3** | 0.5 |
| a stall | 2.5, 2.5, 2.6 | 0.9, 1.5, 0.9 | |
| a merge | 2.1, 2.1, 2.5 | 1.2, 2.4, 0.8 | |
| a lost zone | 4.2, 2.5, 2.6 | 1.7, 1.3, 1.4 | |
| a blackout, with its 5 s | 11.5, 10.9, 9.7 | 8.0, 8.1, 7.7 | |
| the longest of all | 24.5, 20.1, 21.8 | **13.8, 14.4, 12.4** | 10 |
| generators of 44 with a wait over 10 s, the blackout included | 44, 44, 10 | 1, 3, 1 | |

The new build's were among the three generators that lost over 55% of their CPU. Another of those wrote no report in the
first run. The stall ran under the default lease, and not under one of 3 s.

### 3 to 5. The target

The runs at bbd97883 and 64b02248 stopped serving, so their generators wrote no reports and nothing of them is checked.
At d2152258, a first run of 5 million a second with no fault had a typical wait of 3.9 s and a longest of 15.7 s. With one
tenant at a million a second, those were 2.2 and 5.3 s. A new client had its first timestamp after about 0.2 s in the median.
About 350 creations or deletions failed around each blackout, and none in the runs with no fault. A burst of 1,000 creations a
second was not run.

## On one machine

| 50,000 raw clients, zones 1 ms apart | old, with its most of 4 million tenants | new, with 10 million | aim |
|---|---|---|---|
| p99 with 15 servers at 150,000/s, ms | 10, 9.3, 9.0 | **12, 13, 11** | 4 |
| the servers' CPU a request; the store's, µs | 58, 56, 62; 17, 16, 18 | 47, 49, 45; 30, 31, 29 | |
| p99 with 100 servers at 20,000/s | 19, 22, 18 | **47, 46, 54** | 4 |
| a server is killed, s | 0.70, 0.30, 0.44 | **0.75, 0.59, 0.43** | 0.1 |
| a zone | 1.32, 1.08, 0.99 | **0.77, 0.83, 1.01** | 0.25 |
| the store, for 1 s | 10.7, 10.6, 9.2 | 5.8, 5.2, 4.2 | 10 |

The new build is slower here. It probably sends more rounds through the relay, whose own delay rose from 3 to 7 ms to about
30 with 100 servers. The failovers' waits are not traced. The host withheld CPU during most runs with faults.

Commit 75a00e0 has neither TLS nor zones, so it ran `experiments/figures.sh steady crash`, on a noisy host. Its medians were 2.2,
1.3 and 1.1 ms, against the new build's 3.9, 1.6 and 1.8. A crash cost it 7,268, 3,427 and 3,424 ms, against 28, 23 and 49.
