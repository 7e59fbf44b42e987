# A restart of the store in a large fleet

Date: 2027-01-04

- **Problem.** With 624 servers, calls waited far beyond the promised 10 s after the store had restarted.
- **Choice.** Clients send their backlog at the pace of the replies, and servers get the store's changes in batches.
- **Deciding figure.** With the store dead for 2 s, the longest wait fell from 26.6 s to 5.4–6.0 s, and calls given up
  from 92,572 to none.
- **Superseded in part.** The batches stand. [One retry budget](retry-budget.md) replaced the client's mode of recovery,
  names are [looked up only in doubt](dialing.md), and the balancer
  [never hurries](busy-recovery.md#load-returns-gradually).

---

With 624 servers, calls once waited 13 s beyond the store's return. We [mended four causes](store-failures.md#the-whole-store-returns) that the simulator showed,
and repeated the run on VMs. It was no better. The aim was that every call be answered within 3 s of the return.

**The run.** 624 servers, sixteen to each 4-core VM; five members on 6-core VMs; 20,000 groups and 400,000 tenants; 8,000 clients on ten 8-core VMs, at 300,000
requests a second and Zipf 0.7. Every member is killed, and started again 2 s later. A caller gives up after 20 s. The VMs' traffic goes through tunnels that use their cores,
and their processors differ in speed by up to a factor of 2. The generators' machines are 45 to 75% busy before the fault, and the slowest of them decides the longest wait.

| build | cluster | longest wait, outage included, ms | given up | messages a request | needless failovers |
|---|---|---|---|---|---|
| before (f8d728e) | D | 26,648 | 92,572 | 2.48 | 40 |
| deltas in batches | A | over 37,000 | over 120,000 | | 2 |
| and a paced backlog, fewer lookups, a calmer balancer | B | 7,298 | 0 | 1.48 | 11 |
| the same, with every late reply counted as congestion (dropped) | B | 6,662 | 0 | 1.33 | 0 |
| a paced backlog, smaller deltas, and for 3 s timeouts of 300 ms | C | 31,141 | 80,471 | 1.79 | 3 |
| the same with timeouts of 500 ms | C | 6,158 | 0 | 1.30 | 10 |
| **and those timeouts for as long as replies are late** | D | **5,960, 5,412, 5,514** | **0** | **1.26, 1.23, 1.23** | **5, 3, 2** |

Each figure is one run, and no check found a violation in those of clusters B to D; in cluster A we read only the generators' logs. Only the first and last rows, which share
their machines, are a fair comparison. In clusters B to D we wrote to the VMs' memory beforehand, because a profile from A suggested that its first use was slow.
The collapse in C was of one slow generator, in that cluster's first run, so we do not know how much of it the 300 ms caused.

**The 10 s hold, and the aim is missed**: the longest wait is 3.4 to 4.0 s more than the outage. The members take 1.3 s to load their logs, hear what was committed
and elect a leader. The servers get their leases over the next second. The rest is the generators' working off 1.1 million calls, with their machines nearly full.

## The causes

**Every server was sent every registration in a message of its own**, which makes 390,000 messages. A member that sent deltas again also encoded them again, under its lock.
Now a server with unconfirmed deltas gets later ones together, at its next renewal, unless they concern it; and a delta is encoded once. In the simulator, each of 60 servers was sent 62
messages in a restart, and is now sent under 15. A registration also no longer repeats a floor and a ceiling that are the same for all its groups.

**A member that started had no deltas to send**, so a server that was one change behind needed the whole view, about 3 MB. We found this by reading, and the simulator confirmed it.
A member now keeps the last deltas from replaying its log. The feed is also bounded only by its bytes: 1,024 deltas were under 2 s of a busy balancer's work.

**The clients' backlog kept the fleet overloaded.** This was the main cause. When the outage ended, each client sent to about 45 primaries at once. Replies queued, so retries and copies followed, which the standbys
forwarded. Generators sent two to four times their usual datagrams, and the servers' machines stayed 90% busy for the rest of the run. A client now sends its backlog at the pace of the replies,
and takes late replies for a queue until they have stopped (`internal/core/client/recovery.go`). The price is that a failover in that time can cost a client 1 s.
The build that we measured waited 100 ms for a primary whose tenants had already been served. An existing scenario showed that in 18 seeds of 40, and we mended it after the runs.
That build also began a recovery after any outage, and a quiet client can take one server's lapse for an outage. Two scenarios of overload met that case, so now a call must have waited for 1 s.

**A client looked a name up for nearly every request.** A name was good for 1 s, and a client of a large fleet asks each server about that often. Lookups took 15 to 17% of a generator's CPU
in the recovery, though they only read `/etc/hosts`. A name is now good for 5 s while its server answers, and the share in a later profile was 5%.

**The balancer made 640 handovers a second.** We took that for a failure to settle, and were wrong: under a steady load it stops, in its own tests at this size and on the VMs. But it hurried whenever it had work left, and
a load that is shifting, or swollen by copies, always leaves work. It now hurries only for a server that is far below its share, congested or draining. After the restart it made under 60 handovers a second.

**Found on the way.** A break of 150 ms in one server's link caused a failover in 42 seeds of 900, before these changes too. The server's first round afterwards asks for no grants,
and was reported as missed. It no longer is, and none of 200 seeds fails.

## Left as it is

- `TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns` fails under some seeds: of seeds 1 to 12, under 1 before these changes, and under 3 and 12 after them. We have not found the cause.
- The store's leader still changed once during the registrations in two of the last three runs, which delays the rest of them by about 0.3 s. Each member sends its servers tens of megabytes then; we did not prove that this is the cause.
- An anchor that was set through a queue fails its check once the queue has drained, which costs its client one more request (reasoned).
- Outside a recovery, a client takes no reply that is over 200 ms late as a sign of congestion. An overload of that depth from another cause may therefore still feed itself; we did not test that.
- A first run, whose generators were not warm, logged a view of 2.7 MB that was cut short. That was before the fault, and probably left over from `init`. We did not look further.
