# A quiet client dozes in a long outage, and paces its questions to the store

Date: 2027-01-08

- **Problem.** While the store was down, a client with five tenants sent about ten datagrams a second, and woke twenty
  times. A crowd of them took the CPU that the store and the servers needed to come back (K22).
- **Choice.** After 5 s of `NoLease`, and once those replies are late, a client with up to 13 waiting tenants takes the
  longest [patience](patience.md), and its timers wait for the trickle. At the first sign of life it asks its primaries
  before anyone else. Outage or not, it asks a store that has no news once a second.
- **Deciding figure.** On six cores, the last of 14,000 clients waited 6.2 s after the repair, and 7.7 s without the doze.
  The store's own restart takes 2.4 s of that. The aim of 3 s for 8,000 clients is not met.

---

Real processes ran `tso-lab bench clients --secure --servers 20 --stop store --outage 20s --duration 5s`, with a call from
each client in 5 s. The servers had two cores of a shared machine, and the clients and members four. Each figure is one
run's longest wait, in seconds.

| design | 9,000 clients | 14,000 | 14,000, with the store's pace |
|---|---|---|---|
| no doze | 5.9 | 7.4 | 7.7 |
| a doze with a patience of 1 s | 5.7 | 9.3 | |
| **with 2 s** | 5.1 | 6.0 | 6.2 |

Those drafts dozed even beside idle servers. That would cost a small fleet up to 2 s after each long outage, so the doze
now needs a late reply. In the unit test it takes 75 datagrams and 209 wake-ups in 10 s down to 47 and 31.

In the scoreboard's `outage-of-a-crowd`, the last answer came after 4.7 s with no doze, after 4.9 s with a doze of 1 s
alone, and after 4.0 s when the primaries were then asked first.

The store's pace gains nothing here. It is for members that are slow, as in `experiments/peak/narrow-store`. There the core
now sends under a tenth of what the members are offered.

## What failed

`experiments/surge/doze.patch` ran all of any client's timers once a second, and had no patience afterwards.

- **A quiet outage made a worse recovery.** The old client's retries kept a queue standing, so the fleet was patient when the
  store returned. Without that queue it was hasty, and after a surge 73 to 87% of calls were slow, and not 36%. So the
  patience now lasts 2 s into the recovery. That gave 58%, and a patience of 1 s gave 30%, each the median of three seeds.
  These surges are bistable, and the real runs decided.
- **Clients with many tenants lost.** In `outage-wide-long` the last answer came after 8 to 9 s, and not 5.7. Where a like
  run was traced, the store dismissed 17 servers in one second for being worse than the rest. So only quiet clients doze.
- **One try a second is too few.** A client that cannot reach the store must still try each waiting server in 5 s. With
  fifteen servers that is three datagrams a second, which is most of what is left.
- **Putting primaries first in the line for tokens** changed nothing.
