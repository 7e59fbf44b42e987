# Overload

Date: 2027-01-04

- **Problem.** An overloaded server should keep its lease and serve what it can, and one tenant's flood should not
  starve the others.
- **Choice.** Once a queue has stood for 20 ms, the server answers each tenant up to an equal share, and drops the rest.
  Messages from other processes have a socket of their own.
- **Deciding figure.** Offered twice its capacity, a server served 0.88 to 1.05 of that capacity with a least share for
  each tenant, and 0.65 to 0.82 without.
- **Superseded in part.** Shedding stands, with [a limit for each sender](forwarded-flood.md) and another lower bound.
  The relays and their line gave way to [one request path](request-path.md), and the client's waits to
  [one retry budget](retry-budget.md).

---

A server that is offered too much should go on serving most of what it can, keep its memory and its lease, and not let
one tenant's flood take its neighbours' service. `tso-lab bench limit overload` and `flood` offer twice the measured
capacity as bare datagrams that never back off, beside an ordinary load.
The figures are in `git show 365641d:docs/performance.md`, under "A request".

## The shape (reasoned, not measured)

- **Peers have a socket of their own.** The kernel steers by a datagram's first byte, so a promise never queues behind a
  flood. A test holds the steering; we did not measure the lease without it.
- **Shed when a queue stands,** for 20 ms, not when it is long: a reader that was only stalled should work it off.
- **An equal share for each tenant,** counted in 1,024 buckets that are hashed afresh every 5 ms.
- **Mostly drop.** A refusal is a packet too, and costs as much as an answer. One shed request in 64 gets one
  ([no longer](rules-off.md#what-went)).

## Reading is not free (measured)

The first shedder kept its queue empty by reading everything, and cut every tenant's share until it could. Its model
had a read at a ninth of an answer. In a profile of a real overload reading took 28% of the server, and sending 56%.

| 2 cores, offered twice their capacity, three runs | share of capacity served |
|---|---|
| shed until the queue is empty | 0.65, 0.69, 0.82 |
| **never cut a bucket below 3 requests in 5 ms** | 0.88, 1.05, 0.90 |

When all tenants are over their share alike, the kernel's blind drops are as fair as ours, and cost the reader nothing.
The price is a full socket buffer while the overload lasts, some tens of milliseconds of waiting, and few refusals.
An overload by a few dozen heavy tenants is still read and shed, and should serve about what the first row did.

The model also showed a collapse: offered 12 times its capacity, the reader could not empty its queue by reading alone,
cut the shares to their minimum, and served 11% of its capacity. It now stops cutting once it serves
less than 40% of what it did before it began.

## Real clients made it worse (measured)

Bare datagrams do not react. So we offered 300,000 requests a second through the library, from 8,000 clients on four
machines, to 4-core servers whose network ran in software on the same cores.

1. **Clients took overload for blocked UDP,** and after a second's silence dialled gRPC streams, which nothing then shed. The
   server grew to 460 MiB. A path that has ever answered now gets five seconds, and the server stayed at 29 MiB.
2. **Clients that had waited a second asked the store the way,** four times a second each. We saw that in the code, not
   in a figure. Now they do not while the same primary still issues to them.
3. **Two servers took each other's groups, 35 times in 5 s.** A client that hears nothing asks a standby, which relays.
   Relays are not shed; they queued until their answers came too late, and the standby claimed the groups as if the
   primary were cut off. With at most 128 relays out to one primary, no group moved in two more runs.

## That cap starved the unlucky (measured)

On real machines, 3 servers at 48,000 requests a second each, one was cut off from its clients for 5 s, and some calls
waited for all of it. A relay's round trip was about 7 ms, so 128 could not carry the load. A request that found no room
was never relayed, and each retry was another draw in a lottery.

Now requests wait in line (`internal/core/server/line.go`). Tenants take turns, and one relay is for all of a tenant's requests
that arrived before it was sent. The cap is the same. A relay's 300 ms count from its sending, or a long line would
pass for a silent primary and bring the claims back; that part is reasoned, and we did not repeat the overload on machines.

In the simulator, with 1,500 clients of 10 tenants each at 48,000/s and a 5 s cut, one run each. No group moved.

| tenants' popularity | one-way delay | longest wait before | after |
|---|---|---|---|
| Zipf, as in the benchmark | 2 ms | 5.0 s | 0.17 s |
| Zipf | 4 ms | 5.2 s | 0.58 s |
| even | 2 ms | 5.0 s | **1.1 s** |
| even | 4 ms | 5.2 s | **4.6 s** |

With even popularity a relay seldom has two requests to carry, and the bar of 1 s is still missed. That would take
several tenants in one message.

## What is left

- Relays share the peers' socket. One standby can no longer fill it, but dozens together might.
- Nothing damps claims between two servers if the network itself delays relays by over 700 ms. It was 300: see [pace.md](pace.md).
- Under an even overload a polite client loses to those that never back off: its p99 is about a second.

Connections were left out of all this at first; [admission.md](admission.md) has how they are held back. A queue that
stands in the network, ahead of the socket, is the subject of [pace.md](pace.md).
