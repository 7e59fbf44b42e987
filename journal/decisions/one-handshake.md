# One handshake for each client

Date: 2027-01-05

**Superseded in part.** Rules 2 and 3 are narrowed by [bug-handshake-turn.md](../bugs/handshake-turn.md) and
[bug-retries-wait-for-ticket.md](../bugs/retries-wait-for-ticket.md).

- **Problem.** Clients that were short of CPU took their own slowness for silence, and began more handshakes. When UDP
  was blocked under TLS, 200 clients in one process made 6,100 connections and waited 13.6 s.
- **Choice.** A client dials no second stream while the first shows signs of life. A process begins a handshake only
  when it has CPU to spare, and a client's retries wait until then.
- **Deciding figure.** The same clients made 338 connections, and waited 2.4 s.

---

Each figure is one run, on a shared machine whose host withheld about half of the CPU. They are hints.

## The cause

A trace of one client showed three dials and a fetch of a ticket within 400 ms, one dial for each step of its search. The
first handshake then took over 2 s. Streams that did open were closed again for 2 s of silence, and dialled again.

In a crowd that starts together, every client began its handshake at once. The handshakes shared the CPU, so all were
late. Each client tried the other members, timed out on connections that the kernel had long made, and began again.

## Three rules

1. **One stream at a time** (`Pool.Expected`). The search dials no other process for 200 ms after a dial, for 1 s after TCP
   has connected, and for 2 s after the handshake, unless the stream answers or fails first.
2. **A turn for each handshake** (`dial.AwaitTurn`). A client's dial first goes to the back of the scheduler's queue, one
   dial at a time for each thread. Handshakes under way therefore finish first.
3. **Retries wait for that turn,** if it is a ticket's. With rules 1 and 2, retries that could not be sent took 44% of the
   clients' CPU, and handshakes 20%.

| UDP is blocked for 200 clients: connections, longest wait | on 3 cores | on 1 core |
|---|---|---|
| before | 6,102, 13.6 s | 6,126, over 33 s |
| rule 2 | 788, 3.1 s | |
| rules 1 and 2 | 323, 2.3 s | 431, 4.4 s |
| **all three** | 338, 2.4 s | 469, 6.2 s |

| 8,000 clients in 8 processes, on 3 cores with the cluster | served in about 30 s | connections | longest wait after a revocation |
|---|---|---|---|
| before | 3,065 | 70,544 | 31 s, [measured earlier](dialing.md#crowds) |
| rules 1 and 2 | 7,417 and 4,924 | 7,610 and 5,191 | 27 s |
| **all three** | 7,973 | 8,205 | 14 s |

A fixed limit on handshakes under way was only reasoned about. A paused member, or a long round trip, would fill its
places while the CPU was idle.

## What is left

- That crowd still misses the 10 s, though it now makes one connection for each client. Each process had a fifth of a
  core for its thousand handshakes.
- Where UDP is blocked, each paused process that the search dials now costs 1 s, where it cost 125 to 500 ms. The
  simulator has no handshakes, and does not see that.
