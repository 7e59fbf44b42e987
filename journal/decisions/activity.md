# Who is busy, and who did what

Date: 2027-01-04

- **Problem.** An operator could not see which tenants were busy, or who had changed what.
- **Choice.** Servers count their tenants' requests in a fixed table, and report the busiest. The log entry that makes a
  change also records it as an event.
- **Deciding figure.** The alternatives were reasoned. Counting costs a request 10 to 32 ns, where its datagram costs
  over 7,000.
- **Superseded in part.** [An exact count](end-to-end.md#what-went) replaced the fixed table, and a status
  is [copied in one event](one-form.md) again.

---

An operator could see a group's rate, but no tenant's, and no wait but the fleet's longest. Commands were in the log of whichever member
led at the time, and the balancer logged only counts. Timings below are from a machine with three times more work than cores.

## Counting tenants

| option | why not, or why |
|---|---|
| A map from tenant to counter | It allocates on the request path for each new tenant, and a report of every tenant makes each member's work grow with 4 million. Reasoned only. |
| The balancer's majority vote | It finds one tenant in each group, and misses the second busiest of the same group. |
| **A fixed table, with Space-Saving in each bucket of four** | 64 KiB. A request costs 10 to 13 ns among 667 tenants, and 24 to 32 ns among 4 million, in a loop that keeps the table in cache (`BenchmarkCensus`); a datagram costs over 7,000. Finding the busiest takes under 10 µs, once a second. |

A tally reports only what was counted for its own tenant, so a figure is never too high. Among a million tenants drawn by Zipf's law, the test demands the busiest 20 within 5%.

A quiet tenant could be evicted, and is in no report. So looking at one makes the member ask its primary to watch it, which pins its tally for a minute. The price is that
its chart begins when somebody opens it. We did not try having the member call the server: that needs a new kind of call between processes, and a reply that can be late.

**Members keep reports, not figures.** A series for each group would be 300 samples for each of 100,000. The reports are kept as they arrived, up to a fixed number of records, in a list
that is never overwritten. Under the lock a reader takes the list's header. Any chart or ranking is then a scan outside it, and a larger fleet gets a shorter past, not more memory.

## Events

| option | why not, or why |
|---|---|
| Each member lists what it applies | A member that restarts from a snapshot has lost the past, and it may become the leader. |
| The leader proposes a note after each change | A leader that dies between the two leaves a deletion with no author. |
| **The entry that makes the change records it** | No gap, and no further entry. A move is recorded when it is carried, so a plan that was refused leaves nothing false. |

[An earlier entry](observing.md) kept operators' questions out of the catalog. This one puts a file of them in, which only appends, and which nothing else reads. A backup and a rebalance have
no entry of their own, so they are noted afterwards, and that note can be lost with its leader.

One list would let a round of the balancer, or a stranger's denied calls, push out an operator's command. Each kind has its own, so that cannot happen at any rate. Denied calls are also limited to one in
10 s at each member, since each costs a write to every disk.

The price is in snapshots: at 2,000 groups, full lists take one from 240 to 830 KB, and from 1.5 to 2.6 ms.

## What we got wrong

- **The status was already too slow.** We had measured it only at 2,000 groups. At 100,000 it kept the member's core for 55 to 75 ms, four times a second while a page was open. It now copies
  2,048 groups in each event, and then copies again those that the deltas have named meanwhile, so no tenant is listed twice. The longest event is 2.5 to 3.3 ms. The whole takes longer: 2.5 ms for 1.3 at 2,000 groups, of which the core has 0.5 at a time, as before.
- **Our first reasons misled.** A quiet cluster evens counts, so we gave counts when the fleet was quiet. The first picture of the page said "the old primary led 11 groups, and the new one 34":
  one of the 11 had the only busy tenant. A reason now gives both rates and counts.
- The same picture showed a handover from a server to itself. A failover had made the move while the transfer waited. Such a transfer is no longer recorded.
