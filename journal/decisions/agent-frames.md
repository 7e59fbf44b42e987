# Fixed frames for the agent's callers

Date: 2027-01-08

- **Problem.** Other languages reached the agent by HTTP. That cost it 60 to 80 µs a call, and a caller that reused a
  connection after a timeout took the late answer for its next call's. Nothing could scrape an agent either, so no panel
  showed what callers waited.
- **Choice.** [Frames of 32 bytes](../../docs/agent-protocol.md), named by the caller, on the same socket. One goroutine
  reads all connections, and whichever goroutine ends calls writes their answers. `--metrics` opens a port for scrapes.
- **Deciding figure.** With 64 callers on one connection a call costs the agent 3 to 4 µs for one tenant, and 6 to 7 for
  thousands at Zipf 1.0. By HTTP it cost 80 in the same series.

---

All runs had four cores of a busy machine for the callers, the agent and the cluster together. One build varied by up to
twofold, so builds ran in turn. No run had a duplicate or a step back.

## The floor

A call on a connection of its own needs a read and a write, and the write wakes the caller. Those were about a third of
an 18 µs call, so the floor is near 5 µs. Calls that share a connection share both, and what is left is the client's
core, at about 1 µs.

| callers, with `tso-lab bench limit callers` or `busy-tenant` | agent's CPU, µs: one tenant | Zipf 1.0, 8,000 draws from 40,000 |
|---|---|---|
| 1 | 76, 83 | |
| 64 on one connection | 3.2, 3.9 | 7.0, 6.4 |
| 1,000 on one connection | 1.3, 1.3 | 2.3, 3.0; 5.0 under TLS |
| 64, each with a connection | 8.5, 8.5 | |

A lone caller's cost is waking threads, twice a call. So the cost of `tso bench --via local --agents 1`, whose 500
connections have one call each, falls with the rate: 28 µs at 20,000 a second, 13 to 15 at 50,000, and 10 at 100,000.

## Who reads

| agent's CPU, µs | a goroutine for each connection | one reader |
|---|---|---|
| 500 connections, 20,000 calls a second | 38, 39 | 28, 28 |
| the same, 50,000 | 19, 19 | 14, 13 |
| 64 callers, each with a connection | 13, 13 | 8.5, 8.5 |
| 64 callers on one connection | 3.6, 3.6 | 3.7, 3.1 |
| one caller | 72, 76 | 76, 83 |

A goroutine reads each connection twice a call, the second time in vain, and begins each call in an event of its own.
Go's poller also watches for room to write, which every read by the caller reports. The one reader has an epoll instance
of its own, which Go's poller watches. It gives the agent one core for reading, which has not been the limit in any run.
The losing design is commit 8efe719d. Other systems get a slower reader that uses `poll`.

Handing the writes of over 32 connections to further goroutines gained 2 and 16% in two pairs of runs with 1,000
connections. It is kept because the goroutine that would make them reads the cluster's replies.

## Callers that misbehave

[experiments/frames](../../experiments/frames) times one caller beside eight such connections.

| they | its median, ms: at first | now | its longest wait now |
|---|---|---|---|
| are absent | 0.39 | 0.35 | 2 |
| never read | 0.43 | 0.28 | 5 |
| send invalid frames | 0.39 | 0.29 | 1 |
| ask for the largest count, and are throttled | 0.73 | 0.32 | 7 |
| give timeouts of 1 ms | 22 | 0.39 | 34 |
| write 1,024 calls and close | 670 | 2.1 | 21 |
| keep 4,096 valid calls in flight each, which fills the cores | 6 to 12 | 4.2 | 22 |
| ask for ever new tenants that do not exist | 1.8 | 2.1 | 535 |

The first build limited only the calls that it refused at once. Now every failure counts, a connection that has closed
is not read, and a timeout's message is made only if somebody reads it. These three were measured together.

The last row is not mended. The client's core has one queue for each server, so a caller can wait behind 32,768 tenants
that have no route, until their failures slow their connections. A window that grew with successes would end that, but
then a few hundred calls for a stalled tenant would block a connection's other tenants.

## Choices in the protocol

- **One size for every frame,** so that no input can put the stream out of step, and a decoder is a struct.
- **The agent does not check IDs.** A set for each connection would cost every call, and only the library that repeats
  an ID is harmed.
- **No frame cancels a call.** A timeout or a close does that.
- **The magic ends with an empty line,** so that an agent of 0.1.0 refuses it at once instead of waiting for more.
- **A call's timeout does not make the agent unready.** It only starts a probe, or any caller could fail `/readyz`.
- **A crowd is shed later too.** Refusing a throttled tenant's calls as they arrive is not enough, since the agent can
  read 4,096 before the first reply tells it of the limit.
