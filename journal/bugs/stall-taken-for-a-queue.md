# A woken server's replies made quiet clients wait out the next failover

Date: 2027-01-08. Found by the benchmark's `pause-in-turn`. **Open**, as P245.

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

## Two drafts, neither merged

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
- **Next.** Cure those two timeouts, and run all the scenarios and the scoreboard's surges on the second draft. An overloaded
  server says `Confirming` late too, so that draft may hide the start of an overload. Of the other scenarios, only the short ones in
  `sim/overload` have run with that rule, under one seed, and they passed.
