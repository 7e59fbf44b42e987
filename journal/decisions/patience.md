# A client with no token is patient

Date: 2027-01-08

- **Problem.** After 5 s without a store, 8,000 clients that each called twice a second kept 18 servers on one core
  overloaded for good. The budget bounded each client's retries, but its trickle grows with the number of clients. And
  the client had six mechanisms for retries, each with timers and evidence of its own.
- **Choice.** A client with no token waits out the longest queue that it has lately met. A retry that is lost on a calm
  path gets its token back, and retries go oldest first. The far window, the sweep and the rescue became a path's
  window, a pace of the search, and a use of the relay. Copies, the search and impatience stay.
- **Deciding figure.** From 10 to 15 s after the repair, 9,000 calls a second of 15,000 still gave up. Now 120 do, in one
  run. Waits are not always normal by then, which was the aim.
- **Supersedes** parts of [the budget](retry-budget.md).

---

The aim was one rule in place of all six, and we missed it. The core is no shorter. We did not write a whole new client:
each step below was judged by the old tests, and the three mechanisms that stay were not tried.

## The surge, with real processes

Bare client cores, each with a socket and ten tenants, offer 15,000 calls a second and give up after 2 s. The servers
share one core and the members another, on a VM that was busy with other work. Each row is one run.

| client | datagrams/s in the outage | served/s, 5 to 10 s after | median ms, 10 to 15 s after |
|---|---|---|---|
| before | 81,800 | 5,700 | 1,341 |
| **now** | 39,400 | 16,400 | 100 |
| the last draft, whose trickle never quickened at a prompt reply; on older servers | 35,800 | 15,700 | 10 |
| † timeouts follow a queue that two servers have shown | 43,700 | 5,400 | 1,148 |
| † and a retry's price in tokens rises with it | 59,100 | 3,100 | 1,358 |
| patience, by the longest queue at any one server | 34,900 | 15,100 | 5 |
| the same, but every reply shrinks that queue, and a spare token of the trickle is saved | 68,400 | 16,200 | 41, and rising |

A dagger marks a shorter warm-up, in which the overload began before the outage. The old client never recovered there
either. The median wait before the outage was 3 to 10 ms in the other runs.

**The wrong guess** was that the servers share one queue. An overload begins at two or three of them, and a quiet client
hears from each once in seconds, so most of its samples are quick. RFC 9002's estimate for each path learns too late for
the same reason. Evidence can therefore be only a part of the bound. Saved tokens keep failovers quick, and the most
pessimistic estimate applies only when they are gone.

## The scoreboard

Its stores had three members, and so no longer formed. The spells of `busy-hosts` had been drawn from the logarithm of
zero, so earlier figures of that benchmark had none. `spells` is new: round trips of 20 ms, spells of 100 ms, 1% loss
each way, and an echo that retries every 40 ms.

| median of four seeds, ms | before | now |
|---|---|---|
| `spells`: p99.99, and its multiple of the echo's | 394; 2.1 | 403; 2.1 |
| the same for quiet clients | 367; 2.0 | 379; 2.1 |
| `loss-15%`: p99; longest | 366; 1,036 | 49; 376 |
| a failover: at light load; at 75%; of quiet clients | 37; 154; 27 | 37; 154; 27 |
| a failover after a restart; after an overload | 38; 294 | 39; 296 |
| **worse:** a failover at 120% | 1,405 | 1,627 |
| **perhaps worse:** quiet clients' failover after a restart | 97 | 191 |

The last row is noisy: under ten seeds it was 268 before, and 264 in the last draft.

The old client already met three times the echo, so these paths do not explain the waits of seconds at the real peak.
`loss-15%` shows a cause that would: lost retries emptied the budget, and calls then stood in a line that takes up to 3 s.

**Still open.** In `surge-60%`, and where grants stand in the requests' queue, drafts did not bring the simulated
fleet back in 15 s. At 40% it takes longer than 15 s to be normal. The ports of 8 packets are no better either.

## What each change gains

| change | by itself |
|---|---|
| lost retries get their tokens back | `loss-15%`: p99 of 372 ms became 52 |
| the same, only if the path is calm or the tenant starves | The tests at 75% loss need the second condition. A looser first one took the slow calls of `doubled-port-8` from 7 to 17% |
| oldest first | The longest wait at 75% loss fell from 23 to 17 s or so, and the share for backlogged new calls went |
| starved tenants use the relay | That wait fell to 4 s |
| the window ignores loss and other servers' delays | Two known issues went. It never exceeds a turn in 2 s for each waiting tenant, so it needs no such guards |
| the quick search pauses only when a dial is answered | A server without a lease no longer hides the one in reach |
| a server that begins to serve may be asked to relay at once | With 4 servers of 60 in reach, 3 seeds of 20 were late, and then none |

## What failed

- **Counting a reply's wait for its round as a queue.** An island far from the store then waited 7.3 s in the median and
  not 5.3, and missed the 10 s under 2 seeds of 25.
- **Forgetting an old "no lease".** It saves a copy for each first call after an outage. But a failover just after a
  restart took 490 ms and not 270, in the median of ten seeds.
- **Long timers.** Patience that was written into timeouts outlasted its reason, and the fuzzer found calls waiting 3 s
  after the network had healed. It is now looked at again every 200 ms.
- **Refunds alone, with no relay.** At 75% loss the tokens gather on the unluckiest paths, and calls waited 18 s.
