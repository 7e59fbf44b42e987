# An agent for other languages

Date: 2027-01-05

- **Problem.** HTTP, gRPC and TiKV's client each depend on one server. When that server stopped they waited for a
  timeout, and every call cost the cluster a round of lease renewals.
- **Choice.** `tso agent` puts the Go client behind the same handlers, on the database's own machine.
- **Deciding figure.** On a starved machine, a paused server then cost 237 to 260 ms by any protocol, against 281 for
  the Go client and 1.1 to 2.1 s without an agent.
- **Measured again.** On a quiet machine the wait meets its aim, at 22 to 36 ms. The cluster's CPU and the median
  [miss theirs](#on-a-quiet-machine).
- **Superseded in part.** The miss in the last section has been mended by [a detour through a store member](detour.md).

---

## Measured

One run of [experiments/agent/run.sh](../../experiments/agent/run.sh): six nodes, six servers, 2,500 calls a second, or 1,000 under a fault. The machine's
load was about 90 on 32 cores, so leases were at their longest. **The medians say nothing,** and the rest are only hints.

| client | median, ms | cluster's CPU, µs a call | agent's CPU | longest wait, ms: a pause of 2 s | a kill |
|---|---|---|---|---|---|
| Go | 1.8 | 257 | | 281 | 320 |
| HTTP | 168 | 931 | | 1,084 | 335 |
| HTTP, agent | 15 | 219 | 327 | 237 | 248 |
| gRPC | 24 | 739 | | 1,132 | 487 |
| gRPC, agent | 8.5 | 227 | 395 | 239 | 361 |
| TiKV's | 11 | 865 | | 2,074 | 564 |
| TiKV's, agent | 6.0 | 333 | 538 | 260 | 221 |

The waits are of the median of three trials, or of one trial without an agent. The benchmark's HTTP and gRPC clients give up on a server after 1 s.
In quieter moments the Go client's median was 0.24 ms, and that of HTTP through an agent 0.7 to 1.1 ms.

The agent moves the cost of parsing HTTP from the cluster to the database's machine. With `GOMAXPROCS` at 32, 2 and 1 it used about 400, 350 and 260 µs a call
(two runs each). That did not justify a default which would cap a busy node.

The script first ran all seven clusters of a fault at once. On the shared machine they starved each other, and waits reached 16 s and more. It now runs four at most.

## On a quiet machine

Three runs of the same script at commit 490ba75, on a 32-core VM that ran nothing else. Each cell gives all three runs.

| client | median, ms | p99, ms | cluster's CPU, µs a call | agent's CPU |
|---|---|---|---|---|
| Go | 0.21, 0.21, 0.21 | 0.42, 0.43, 0.45 | 208, 195, 198 | |
| HTTP | 0.91, 0.96, 0.92 | 1.65, 1.73, 1.73 | 763, 791, 774 | |
| HTTP, agent | 0.63, 0.64, 0.64 | 1.13, 1.14, 1.17 | 223, 228, 222 | 406, 410, 409 |
| gRPC | 1.05, 1.01, 1.03 | 1.98, 1.91, 1.90 | 854, 814, 832 | |
| gRPC, agent | 0.69, 0.68, 0.74 | 1.23, 1.25, 1.33 | 221, 219, 240 | 440, 443, 471 |
| TiKV's | 0.74, 0.75, 0.83 | 1.48, 1.51, 1.71 | 709, 697, 769 | |
| TiKV's, agent | 0.59, 0.66, 0.75 | 1.12, 1.24, 1.50 | 209, 231, 264 | 491, 534, 596 |
| a bare UDP echo (`tso bench --echo`) | 0.18, 0.18, 0.21 | 0.35, 0.37, 0.43 | | |

The next table gives the longest wait in ms, of each run's median trial and of its worst. A run has three trials, or one
for HTTP, gRPC and TiKV's client without an agent.

| client | a pause of 2 s | worst trial | a kill | worst trial |
|---|---|---|---|---|
| Go | 30, 26, 31 | 40, 29, 37 | 24, 23, 23 | 36, 32, 32 |
| HTTP | 1,013, 1,013, 1,014 | | 30, 36, 24 | |
| HTTP, agent | 33, 33, 35 | 35, 35, 35 | 31, 36, 22 | 33, 38, 24 |
| gRPC | 1,013, 1,013, 1,014 | | 32, 30, 29 | |
| gRPC, agent | 32, 30, 23 | 38, 32, 30 | 23, 36, 23 | 24, 39, 39 |
| TiKV's | 1,994, 2,003, 2,001 | | 505, 511, 502 | |
| TiKV's, agent | 26, 28, 26 | 31, 34, 27 | 25, 35, 34 | 36, 35, 38 |

- **The wait meets its aim,** the Go client's plus 20 ms. It was at most 13 ms above the Go client's in the same run.
- **The cluster's CPU misses its aim,** the Go client's, by 12 to 17% in the median of the runs, and by 33% at worst.
  It is under a third of the cost without an agent, or about a third for TiKV's client. At this low rate the figure
  includes much that an idle cluster uses. We did not trace the difference.
- **The median misses its aim,** the Go client's plus one local round trip. By the echo that is about 0.39 ms, and the
  agent takes 1.6 to 1.8 times as long. We reason that the rest is HTTP or gRPC at both ends of the local hop.

## Choices

These were only reasoned about.

- **Why not a C library?** It would save the local hop, but put Go's runtime inside the database, and TiKV's client could not use it.
- **The agent uses only the public client,** hooks included. That showed one gap: TiKV's client keeps the first cluster ID that it hears, so `Client.Cluster` was added.
  A constant ID would have been simpler, but would let that client pass unawares to another cluster when its agent restarts.
- **A probe, and only in trouble.** The agent needs one answer to learn that ID, so it asks for a timestamp by itself until it has one, and again after a call that nothing
  answered. A probe at every `/readyz` would be thousands a second from a fleet. The price is that an idle agent stays ready while the cluster is down.
- **It keeps a request for 5 s,** not a server's 1 s. A refusal in the middle of a failover would make the caller add a pause of its own, and fail a batch of TiKV's client.
- **No password on loopback.** TiKV's client could not send one. Web pages are kept out as at a server. Other users are kept out only by a Unix socket, with mode 0660.
- **A socket's file is replaced only if connecting to it is refused.** A paused agent still accepts connections, so it keeps its socket.

## In chaos

Every episode now also kills, stops or pauses one of two agents. That fault is drawn after the others, so a seed gives the cluster the same faults as before, which two runs
side by side confirmed. Callers turn to the second agent after 1 s, so the judge has no new excuse.

## What the agent does not mend

An independent check hid one zone from TiKV's client, with no agent. The client lost its store member and its server together, and waited 12.3 s. From the client's source:
each lookup first asks the old member, with a timeout of 3 s, and the client changes member only after 4 to 7 s. So a live member first hears a lookup at 6.5 or 9.5 s.
That member cannot tell it from a new client's, names the primary again, and costs 3 s more. Naming a standby at every first lookup would put a forwarder in every
client's path, and would still leave 9.5 s. It was [mended later](detour.md).
