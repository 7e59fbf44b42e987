# A woken server's replies made quiet clients wait out the next failover

Date: 2027-01-08. Found by the benchmark's `pause-in-turn`, and by the outside check's `successors-staggered`. Fixed; they
were P245 and P246.

- **How it showed.** Six servers were paused for 1 s each, 2 s apart. The longest wait was 933 ms on 32 cores, and 818 on
  four, where each `Dismissing` entry came in 36 to 40 ms. The first pause is never slow.
- **Cause.** A server that wakes answers all that has waited in its socket. `Network.NoteReply` takes those replies for a
  queue of up to 1 s, so the client is [patient](../decisions/patience.md) for up to 2 s toward every server. At the next
  pause it has tokens, but asks no standby. It remembers the queue for 5 s, less an eighth for each call that is served. So
  clients that made 50 calls a second waited 76 ms at most, and those that made 8 waited 1,181.
- **Wrong guesses.** Spent tokens, stale routes and the handovers. A log of each slow call's timeouts, tokens and
  patience ruled them out.
- **To repeat it.** `tso bench --members 4 --servers 12 --server-procs 1 --victim-primaries 120 --clients 1000 --rate 8000
  --warmup 1s --duration 2s --fault pause-in-turn --fault-for 1s --trials 1`.

## Two earlier drafts

`experiments/failover/stall.patch` takes a late reply for the end of a stall if it redirects or says `NoLease`, a call was
served in the last 2 s, and no long queue is known. Such a reply shows no queue and no false alarm. The patch has a
scenario, `TestFailoversSecondsApartEachCostWhatOneDoes`, whose limit is 100 ms. `stall-second.patch` is an alternative: it
leaves false alarms alone, and covers a late `Confirming` too.

These are the longest waits in ms. Real processes ran on four cores of a shared machine, mostly beside other work.

| | the scenario, seeds 1 to 4 | real processes, each run | `tso-lab sim --seed 1 --count 2000` |
|---|---|---|---|
| no patch | 980, 991, 995, 988 | 1,181, 1,003 | seed 259 passes |
| `stall.patch` | 32, 32, 33, 33 | 708, 82, 880, 64, 73 | stops at seed 259 |
| `stall-second.patch` | 112, 33, 33, 34 | 116, 83, 103, 119, 132 | all pass |

- The first draft passed every scenario under four seeds. But in seed 259 a new client behind a partition is not served in time:
  a call that took 2.1 s is still unanswered after 3.4 s. The seed passes without the rule on false alarms. Why is not traced.
- In its run of 880 ms, the woken server's first replies said `Confirming`, as if it had been stopped just after reading its clock.
  One such reply makes a known queue, and all that follow then count. The simulator did not show this.
- A client that has never timed a server waits about 57 ms for it, and does so twice after a false alarm. That cost the first
  draft 116 ms under one seed of 16. The 112 ms, too, were two timeouts of that length after false alarms.

## The same cause broke the 10 s

With `--lease 3s`, eight servers of nine each ran for 1.6 s and stalled for 4.8 s. One woke every 0.8 s, so quiet clients'
patience stayed at 2 s. A tenant learnt of a new primary, which had just stalled, and waited 2 s before it asked anyone
else. By then its group had moved on, and the next primary had stalled. The client had tokens, and a healthy store.

## The fix

Three rules, in `core/client/patience.go`. Each needs some server to be giving values promptly.

1. A late reply without values is no queue, no round trip and no false alarm, if its server has given no values since the
   request left, and another has.
2. A tenant that has waited 1 s asks standbys and the store despite any patience.
3. Such a tenant asks each new primary without a token.

These are the least and the greatest of the longest waits, in seconds, under 12 or 24 seeds. The second scenario adds a
server whose replies take 1 s, so that the patience is real.

| rules | `...WhileMostServersKeepStallingInTurn` | `...WhileOneServerIsSlowAndMostKeepStallingInTurn` |
|---|---|---|
| none | 9.8 to 15.4 | 10.7 to 18.7 |
| 1 | 3.1 to 5.9 | 7.7 to 11.9 |
| 2, after 2 s | 5.9 to 11.1 | |
| 3, for any tenant | 9.6 to 14.8 | |
| 1 and 2 | 3.6 to 5.3 | 5.3 to 9.3 |
| **all three** | | 6.2 to 7.5 |
| in place of 1: a reply counts unless its calls were served elsewhere | 6.3 to 11.9 | |
| in place of 1: only redirects and `NoLease` are excused | 4.1 to 7.3 | |
| for comparison: no late reply ever counts | 3.0 to 5.0 | |

`TestFailoversSecondsApartEachCostWhatOneDoes` takes 52 ms at most under 12 seeds. In a draft whose stalls still counted
as false alarms, three seeds took 104 ms.

With real processes on six shared cores, the command above gave 983 and 1,025 ms before, and 58 and 54 after. In the
episode, with seeds 31 and 32, Go clients waited 11.8 and 8.0 s before, and 3.2 s after, as all other callers did.

## Two more false queues

- **A lossy stream (P272).** At a loss of half the packets each way, a starved tenant dials. TCP's retransmissions made that
  reply seconds late, and the client then repeated no datagram for 2 s. On lossy paths, a stream's delay now counts for
  nothing. Under 18 seeds, longest waits of 5.7 to 11.6 s became 3.5 to 6.3. In the episode `client-lossy`, Go clients'
  8.3 s became 4.6, and under TLS 8.2 became 6.6, in one run each.
  Test: `TestQuietClientsAreServedThoughHalfOfTheirPacketsAreLostAndStreamsAreLate`.
  The simulator shows nothing of what is left. Its longest waits were 5.2 s under 27 more seeds, 5.3 s with streams
  blocked (17 seeds), and 6.9 s with 1,000 clients that call every 2 s (9 seeds).
  **A later search could not reproduce P272 at all,** so it has no test that is expected to fail. The longest wait was
  5.8 s in twelve simulated runs, some with jitter, moves, or streams up to 30 s late. It was 5.7 s for 150 real clients
  behind lossy proxies, with and without TLS, and 6.5 s in four runs of the episode under TLS. The fix above may have
  ended it, but the one late run was never traced.
- **A stall in an outage** is still taken for a queue, since nobody serves. If UDP was then blocked, the search took a step
  in 2.5 s. It now has its usual pace once servers have been silent for 3 s.
