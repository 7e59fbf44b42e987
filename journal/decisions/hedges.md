# Hedges for what a primary needs while its link is stuck

Date: 2027-01-08

- **Problem.** Servers 1.2 s from the store lost TCP. They kept their leases, which go in datagrams, but raised no ceiling
  and heard of no failover until they had tunnels. In three runs, timestamps lagged by 22 s and 35 s, and a call failed.
- **Choice.** Proposals, the answers to raises, and deltas keep a *hedge*. If TCP has had nothing acknowledged for a round
  trip and 200 ms, the message is sent in datagrams too, in fragments if need be. A tunnel still replaces the link.
- **Deciding figure.** In 15 runs on one core, the greatest lag was 4 to 365 ms, where the limit is 1 s.

## Where the time went

| step | time |
|---|---|
| the next raise is written | up to 1 s |
| the kernel gives the connection up | 3 round trips |
| the new connection is slow | 0.5 s |
| ten trials in turn, and a wait for the last | 12 round trips |
| the tunnel opens | 2 round trips |

That adds up to 22 s. The member's link back takes as long, and may begin only once it has an answer to send. The call that
failed met a second cause: with a lease of 30 ms, a stall of the machine dismisses a server now and then. That takes 4 s to
repair at this distance, but without links it could not be repaired at all.

## Options

| option | result |
|---|---|
| Quicker tunnels alone | The trials now [overlap](../bugs/tunnels-late-on-long-paths.md), which leaves 8 round trips and 2 s each way. Ceilings and the wait for them last 5 round trips, so no tuning would do. Not run alone. |
| Raises always in datagrams | Not built. A large raise would be several log entries, every second, and a failover would still need a link. |
| The kernel's count of timeouts as the sign | Not built. On a young connection the first timeout comes after three round trips, when the connection ends anyway. |
| Hedges, with lists halved until they fit a datagram | The lag was 8 to 12 ms. But one delta cannot be halved, so the death of a primary of 120 groups took 13.8 s. |
| **Hedges in fragments** | That death took 3.6 to 5.8 s in four runs. The transport needs to know nothing of messages. |

The wrong guess was that raises were all that mattered. The tests of lag passed with halved lists, and only a new test,
`TestFarPrimaryDiesJustAsAllServersLoseTCP`, showed the rest.

That test then failed now and then, in 1 of 36 runs when traced, with a wait of 11.3 s. Two faults kept hedges back. A link counted
as idle if nothing was in flight, and what the sender's own firewall drops is never in flight. And the wait was counted from the oldest
hedge that was kept, which a flood of repeats kept young. With both mended, 72 runs took 3.0 to 5.5 s. They were not timed apart.

## Costs and limits

- A message may arrive twice, or out of order. The cores allowed for both, and the simulator's networks do both.
- A fragment is a new form of datagram, so hedges begin at cluster version 3.
- A healthy link with such messages costs a goroutine, and ten readings of `TCP_INFO` a second. Other systems than Linux
  hedge only while they have no connection.
- A link's hedges are limited to 260 KB a second, since its trouble may be congestion. A message of over 64 KB has none.
- Members' messages to each other have none. Their probes would pass, and so hide a broken link from the detour through a
  third member, which carries any size. (They [now have hedges](../bugs/elections-on-poor-links.md), but for the probes.)
