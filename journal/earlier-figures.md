# Figures of earlier builds

[The last section](#the-page-before-release-040) has the figures that those of release 0.4.0 replaced. All the rest predate the first release.

**Of those, only the first section has figures of a build that confirms requests.** The others are of earlier builds, and each
names its commit. Those had *leased requests*: a primary by default answered from its lease alone, and the store did not
[confirm](../docs/architecture.md#a-request-is-confirmed) each request, as it now does. Their stores had three or five members,
where the scripts now start four or six. So the present build is slower than they show, and uses more CPU.
**The peak and the comparison with PD have not been run with confirmed requests.**

All figures were taken on shared VMs, so trust the ratios more than the times. A list has every run of its series. The
load is open-loop: a call is sent when it is due, and timed from then. The benchmark checks every answer for duplicates
and order. An *echo* is a server that only sends each datagram back, so it shows what the machines and the network cost.
The [journal](README.md) has more of older builds' figures, and the reasons.

## What safety cost

Commit e69f4ed had leased requests and three store members. Commit 8e771f3d confirms every request, has four members,
and has [many other fixes](before-the-first-release.md). The two ran in turn on a quiet
VM of 32 cores, three times each. The load was 100,000 requests a second from 2,000 clients to 20 servers.

| | e69f4ed | 8e771f3d |
|---|---|---|
| median wait, ms | 0.58, 0.57, 0.54 | 1.47, 1.42, 1.39 |
| p99, ms | 3.0, 2.8, 2.7 | 4.1, 4.0, 3.8 |
| under TLS: median wait, ms | 0.64, 0.61, 0.57 | 1.61, 1.56, 1.50 |
| under TLS: p99, ms | 3.0, 3.0, 2.7 | 4.3, 4.1, 4.0 |
| CPU a request in servers, µs | 36, 35, 34 | 83, 81, 81 |
| in the store | 5.1, 4.9, 4.6 | 32, 32, 32 |
| in clients, with the load generator | 92, 91, 89 | 98, 95, 94 |
| 120 primaries killed: longest wait in the median of 5 trials, ms | 39, 36, 37 | 57, 52, 57 |

So the median wait is two and a half times as long, or about 0.9 ms more, and a failover takes about 18 ms more. The
servers use over twice the CPU, and the store six to seven times. Clients use about 5% more. No run gave a wrong answer.

```console
tso bench --servers 20 --server-procs 1 --clients 2000 --warmup 8s --rate 100000    # and again with --secure
tso bench --servers 20 --server-procs 1 --clients 2000 --warmup 8s --rate 100000 \
    --fault kill --victim-primaries 120 --trials 5
```

[Each bug's entry in the journal](README.md) says what else its fix costs.

## The peak

60 servers of four cores, 5 store members, 2,000 groups, and 8,000 clients on 44 load machines. The load is 3 million
requests a second under TLS, over 40,000 tenants whose popularity is Zipf 1.0. The network is tunnelled in software, and
is slow: the echo's median was 21 ms. There were three runs of 100 s, at commit 65cf50d, which had leased requests.
Every call was answered.

One load machine that stalls can hide a failover. So *typical longest* is the median, over the load machines, of each
one's longest wait.

| | three runs |
|---|---|
| median wait | 31, 33, 31 ms |
| p99 of the echo | 66, 66, 55 ms |
| p99 of the 8 busiest tenants, whose calls are forwarded | 143, 143, 120 ms |
| p99 of all other tenants | 101, 106, 85 ms |
| typical longest wait in 3 s with no fault | 0.29 to 0.49 s |
| the same, when a server is paused | 0.40, 0.49, 0.38 s |
| the same, when that is the busiest tenant's primary | 0.52, 0.63, 0.61 s |
| longest wait after the repair, when a zone was cut off for 20 s | 4.6, 3.5, 3.7 s |
| the same, when the whole store was dead for 20 s | 5.4, 5.5, 5.8 s |
| cores in use | 54 in the servers, and 1.5 in the store |

The two outages were measured with
[a backlog that shares calls](decisions/backlog.md#a-backlog-that-shares-calls). Without that, the load
machines alone stretched the store's figure to over 10 s. Both figures may be up to 1 s too low.

On this network the other long waits come mostly from the load, and not from a failover.
[The journal](decisions/peak-again.md) compares the build before, and [benchmarking.md](../docs/benchmarking.md) says how to
run such a load.

## One quiet machine

All these builds had leased requests. `experiments/figures.sh` takes the same measurements. The machine is a VM of 32
cores, with 20 servers on loopback. Each older build ran in turn with commit 6d102bf or e804f2d, three times. A dagger
(†) marks a run in which the host withheld a sixth of the CPU.

| | 6d102bf or e804f2d | d90de2f | 75a00e0, the baseline |
|---|---|---|---|
| 50,000 requests/s: longest wait after one kill, ms | 142†, 31, 37 | 41, 44, 37 | 4,322, 3,374, 3,357 |
| p99 with no fault, ms | 12.8†, 1.5, 1.7 | 4.4, 2.5, 1.7 | 4.2, 2.5, 2.4 |
| CPU a request in servers, µs | 58†, 48, 50 | 60, 60, 57 | 118, 109, 109 |
| in the store | 20†, 16, 17 | 23, 23, 22 | 21, 17, 16 |
| in clients, with the load generator | 123†, 127, 131 | 133, 126, 129 | 181, 164, 165 |
| 100,000/s: 120 primaries killed; median of 10 trials, ms | 96†, 40, 37 | 201, 40, 42 | |
| the same, paused | 40, 39, 39 | | |
| 30,000/s: they are hidden from their clients | 30, 29, 30 | | |
| 15% of clients' packets are lost: p99; longest, ms | 23; 152, 169, 370 | | |
| UDP is blocked: p99, ms | 1.4, 1.6, 1.7 | | |
| one server's CPU a request under TLS, over the echo's | 1.87†, 1.75, 1.69 | 1.59, 1.57, 1.67 | |
| the same, for six servers | 2.25†, 1.69, 1.69 | 1.44, 1.79, 1.79 | |
| an idle `tso dev`, cores | 0.21†, 0.14, 0.15 | 0.43, 0.34, 0.33 | |

A server that has had no request for 10 s holds a long lease, so its failover takes about 0.3 s.

## Other languages

Three runs of `experiments/agent/run.sh` on the same kind of machine, at commit 490ba75, with leased requests. Each
range covers HTTP, gRPC and TiKV's client. Without an agent, the longest wait is that of a client whose own server is
the victim.

| client | median wait | cluster's CPU a call | longest wait when a server is paused for 2 s | when it is killed |
|---|---|---|---|---|
| Go | 0.21 ms | 195 to 208 µs | 40 ms | 36 ms |
| the others, through [an agent](../docs/api.md#the-agent) | 0.59 to 0.75 ms | 209 to 264 µs | 34 to 38 ms | 38 to 39 ms |
| the others, without one | 0.74 to 1.05 ms | 697 to 854 µs | 1.0 to 2.0 s | 24 to 511 ms |

The load is light, so the CPU includes much that is spent on leases. The agent itself used 0.4 to 0.6 ms a call.

## A busy fleet recovers

[This benchmark](../experiments/strain) runs 24 servers, 5 members and 900 clients on 8 cores, and kept them 76 to 88%
busy. The figures are the seconds from the repair until waits are normal, after an outage of 20 s. Both builds had
leased requests. [The journal](bugs/lasting-overload.md#measured-again) has runs of later ones.

| | 3ffffec | d90de2f |
|---|---|---|
| a zone was cut off | 6.5, 4.2, 3.8 | 15.1, 8.1, 6.7 |
| every member was killed | 5.7, 5.1, 5.2 | 4.7, 15.4, 4.0 |
| three of five members were killed | 4.6, 7.5, 4.1 | 10.0, 7.3, 7.8 |

## Beside TiKV PD

[The plot](beside-pd.svg) is of commit d90de2f, with leased requests.
Each oracle ran in turn on the same 8-core VM, with 3 servers and 360 groups, under the same load. PD is commit
a186e0cc61, built without its dashboard. Each fault had three trials.

| longest wait | a server is killed | it is paused |
|---|---|---|
| PD, with its lease of 3 s and its own client | 4.5 to 5.0 s | 4.0 to 6.0 s |
| PD, with its shortest lease of 1 s | 3.1 to 3.5 s | 4.0 s |
| tso, through PD's client and no agent | 0.5 to 1.0 s | 3.0 s |
| tso, with its own client | 37 to 39 ms | 37 ms |

## The page before release 0.4.0

This is `docs/performance.md` as commit 4035a77b left it. All these builds confirm every request. The figures of many machines are of
53fe07c6, and their last column of 9f283735. Java's are of 80b92757. All others are of release 0.2.0, or of builds of the same day.
In 0.3.0 a direct call is as quick, but the agent and an advance [are slower](decisions/cost-of-fixes.md). The machine
was one shared VM with 32 AMD EPYC cores, on loopback, except where many are named.

### A call

40,000 tenants whose popularity is Zipf 1.0 call under TLS. The store has six members, and each server one core.

```console
tso bench --raw --secure --echo --members 6 --server-procs 1 --warmup 5s --duration 4s \
    --servers 60 --clients 8000 --rate 100000 --raw-threads 6
```

| servers; clients; requests a second | 3; 2,000; 120,000 | 60; 8,000; 100,000 | 201; 2,000; 40,000 |
|---|---|---|---|
| median wait, ms | 0.74, 0.81, 0.81 | 1.8, 3.4, 1.7 | 14, 1.7, 5.8 |
| the echo's | 0.19, 0.18, 0.18 | 0.18, 0.19, 0.16 | 0.20, 0.15, 0.20 |
| p99, ms | 1.9, 2.2, 2.1 | 5.1, 14, 6.1 | 163, 30, 216 |
| the echo's | 0.61, 0.55, 0.53 | 0.47, 0.48, 0.41 | 0.50, 0.38, 0.49 |
| CPU a request in the servers, µs | 19, 21, 20 | 128, 121, 127 | 348, 342, 386 |
| in the store | 14, 14, 14 | 84, 84, 92 | 166, 233, 204 |
| in the echoes | 11, 11, 11 | 30, 34, 24 | 74, 55, 76 |

The first and last shapes had four threads of the generator. The larger fleets use over 20 of the cores, and the host
withheld CPU during each run, so their waits vary widely. The store [confirms every request](../docs/architecture.md#a-request-is-confirmed).
In a large fleet each round confirms fewer requests, so each costs more CPU.

### A failover

The figure is the longest wait of any tenant of the failed servers. They call through the Go client, without TLS. One server
is primary of 120 groups, among 20 servers at 100,000 requests a second, and fails five times in each run. A zone has 20 of
60 servers and two of six members, at 20,000 a second.

| | three runs, ms |
|---|---|
| one server is killed: the median trial; the worst | 35, 35, 34; 41, 40, 36 |
| it is paused | 47, 44, 45; 61, 149, 47 |
| a zone is killed | 128, 135, 126 |
| it returns | 41, 68, 40 |

```console
experiments/failover/row.sh ./tso kill 100000 --trials 5
experiments/failover/row.sh ./tso kill-zone 20000 --servers 60 --victim-primaries 0 --trials 1
```

The other faults are `pause`, and `restart-zone` with `--fault-for 3s`. Under `slow-link`, a primary is replaced after
550, 510 and 521 ms. A server that has had no request for 10 s
holds a long lease, so its failover takes about 0.3 s.

### Many machines

`experiments/peak/series` runs whole Go clients under TLS, against six members and servers of four cores, with a light load
on echoes beside them. The machines are shared VMs, whose processors differ. Their network is tunnelled in software, which takes
40% of a server's cores and passes about 70,000 requests a second. Their hosts withheld up to half of the CPU from a few servers
and generators. So **these runs show the system at its network's limit, and not how quick it can be.** Every reported call was
answered, and [the check](../docs/benchmarking.md#what-a-clean-verdict-covers) found no fault.

| with no fault | 144 machines | the same | 174 machines |
|---|---|---|---|
| requests a second | 3 million | 1.5 million | 2.5 million |
| servers; clients; tenants | 60; 8,000; 40,000 | the same | 100; 50,000; 10 million |
| new clients; new tenants a second | none | none | 500; 100 |
| median wait, ms | 97, 78, 85 | 36 | 41 |
| the echoes' | 33, 28, 30 | 12 | 13 |
| p99, ms | 326, 274, 274 | 110 | 178 |
| the echoes' | 185, 93, 93 | 51 | 220 |
| cores in all servers | 57, 53, 54 | 31 | 61 |
| in all members | 4.4, 4.1, 3.8 | 4.2 | 13 |

The next table has the median, over the generators, of each one's longest wait in seconds.

| | 3 million | 1.5 million | 2.5 million |
|---|---|---|---|
| no fault | 0.8, 0.9, 1.5 | 0.3 | 0.5 |
| a primary of 120 groups or more is killed | 0.9, 0.8, 0.6 | | |
| a server is paused for 4 s | 1.1, 0.7, 1.0 | | 0.5 |
| a merge's target loses its primary | 1.2, 0.7, 0.7 | | 0.7 |
| a server is stopped for 70 ms in every 100 | 1.3, 0.7, 1.0 | | 0.9 |
| a zone is killed | 2.3, 1.7, 1.8 | | 1.9 |
| the echoes', through all of those | 0.4, 0.4, 0.6 | 0.1 | 1.0 |
| the longest of any reported call, through all of those | 3.6, 2.4, 2.5 | 0.5 | 2.6 |
| the store is dead for 5 s, which are included | 8.6, 8.2, 8.6 | | 11.3 |
| the longest of any reported call then | 10.8, 10.3, 10.6 | | 14.4 |

Up to two generators of 78, and four of 68, had not written their reports when a run ended, so their calls are not checked. Most
were short of CPU. Their logs show waits of up to 14.4 s with the blackout at 3 million, and [over 10 s](../docs/known-issues.md) without it
at 2.5 million. In that last shape the members have eight cores, and the build lacks the latest changes to failovers.
Neither build was run at 5 million. [The journal](decisions/where-the-time-goes.md) says where the time goes.

### Three zones and 50,000 clients

`experiments/peak/one-machine ./tso` has 10 million tenants and 50,000 raw clients under TLS, in zones that are 1 ms apart.

| `--servers`; `--rate` | median wait, ms | p99 | p99 of the zones' relay |
|---|---|---|---|
| 15; 150,000, after `--warmup 15s` | 4.2, 4.8, 4.1 | 12, 13, 11 | 2.5, 2.7, 2.3 |
| 100; 20,000, which overloads the relay | 12, 13, 12 | 47, 46, 54 | 33, 28, 31 |

The faults ran with `--servers 15 --rate 60000 --raw-threads 6 --warmup 3s --duration 4s --fault-for 1s`. Each client
then calls about once a second, and each server is primary of 1,333 groups.

| `--fault` | longest wait, s |
|---|---|
| `kill` | 0.75, 0.59, 0.43 |
| `kill-zone` | 0.77, 0.83, 1.01 |
| `kill-store` | 5.8, 5.2, 4.2 |

### One client

`tso-lab bench limit`, as in [benchmarking.md](../docs/benchmarking.md), with three servers. Each caller waits for its answer.

| | calls a second | agent's CPU a call, µs |
|---|---|---|
| Go, 1,000 callers of one tenant | 640,000, 650,000, 610,000 | |
| Go, 4,000 callers of one tenant | 1,070,000, 1,010,000, 1,060,000 | |
| Go, 4,000 callers with a working set of 100 tenants | 900,000, 920,000, 890,000 | |
| an agent's frames, 64 callers of one tenant | 75,000, 73,000, 68,000 | 6.3, 6.4, 6.9 |
| an agent's frames, 64 callers of 8,000 tenants | 62,000, 57,000, 62,000 | 14.0, 14.7, 13.8 |

### Other languages

`go run ./experiments/libraries` gives each library's rate with 64 blocking callers, in percent of the Go client's.

| C | Rust | Java |
|---|---|---|
| 84, 74, 86 | 84, 74, 87 | 71, 70, 71 |

Six nodes make 2,500 calls a second, or 1,000 during a fault. Each range covers three runs of
`experiments/agent/run.sh`, and "the others" are HTTP, gRPC and TiKV's client.

| client | median wait | cluster's CPU a call | longest wait when a server is paused for 2 s | when it is killed |
|---|---|---|---|---|
| Go | 0.45 to 0.50 ms | 502 to 549 µs | 35 to 38 ms | 14 to 21 ms |
| the others, through [an agent](../docs/api.md#the-agent) | 0.93 to 1.12 ms | 537 to 635 µs | 33 to 40 ms | 15 to 20 ms |
| the others, without one | 0.86 to 1.25 ms | 910 to 1,088 µs | 1.0 to 2.0 s | 14 to 510 ms |

The load is light, so the CPU includes much that is spent on leases. The agent itself used 0.5 to 0.7 ms a call.

### Ten million tenants

Six servers answer 2,000 requests a second under TLS. One is paused, and later starts again. Then 1,000 tenants a second
are created, beside as many deletions. Last, one member is killed and started, and then all of them.

```console
tso-lab bench tenants --secure --servers 6 --groups 20000 --tenants 10000000 --duration 10s
```

The first column has 2,000 groups. The last has `--ids random`, and is filled by a restore.

| | 40,000 tenants | 10 million, from `init` | 10 million random IDs |
|---|---|---|---|
| `init` or the restore, s | 0.05, 0.06, 0.04 | 0.14, 0.13, 0.15 | 5.9, 4.7, 4.8 |
| a backup, s | 0.04, 0.04, 0.04 | 0.11, 0.11, 0.10 | 1.5, 1.2, 1.4 |
| p99 at rest, ms | 1.0, 1.2, 1.0 | 1.6, 1.6, 1.7 | 1.7, 1.7, 1.9 |
| longest wait when a server is paused, ms | 38, 31, 37 | 46, 62, 56 | 48, 38, 49 |
| when all members restart, s | 1.3, 1.3, 1.3 | 1.8, 1.9, 1.8 | 2.2, 2.3, 2.9 |
| creations a second | 990, 992, 993 | 985, 982, 987 | 985, 987, 978 |
| p99 from a creation to its first timestamp, ms | 72, 46, 23 | 56, 29, 35 | 46, 32, 161 |
| a server is ready after its start, s | 0.08, 0.08, 0.08 | 0.25, 0.20, 0.24 | 0.56, 0.53, 0.60 |
| a member is | 1.2, 1.1, 0.7 | 1.9, 2.1, 2.0 | 4.0, 3.6, 4.0 |
| the largest server, after churn, MiB | 120, 84, 82 | 100, 108, 137 | 245, 274, 242 |
| the largest member | 144, 138, 137 | 264, 265, 276 | 494, 489, 481 |
| its peak just after a member has joined | 144, 138, 137 | 264, 265, 276 | 736, 849, 481 |
| a server's longest step, ms | 9, 3, 4 | 18, 16, 17 | 24, 11, 36 |
| a member's, with `init` or the restore | 33, 16, 19 | 58, 60, 65 | 763, 802, 754 |

That restore replaces no cluster, so it lacks the usual wait of 15 s.

### Clients that come and go

`tso-lab bench clients --secure` runs whole Go clients against four members. A new client is timed from before `Dial` to
its first timestamp. Each row is one run.

| clients alive; new a second | servers | admitted a second | median; p99; longest, ms |
|---|---|---|---|
| 50,000; 500 | 9 of one core | 502 | 8; 13; 20 |
| 50,000; 1,700, while a zone is paused | the same | 1,706 | 11; 343; 1,148 |
| 2,000; 5,000 | 8 of two cores | 4,985 | 26; 77; 157 |
| 2,000; 4,000 | 4 of one core | 3,809 | 63; 1,023; 1,077 |
| 2,000; 4,000 | 1 of one core | 1,392 | [overloaded](../docs/known-issues.md) |

At 5,000 a second the machine is full, and runs differ widely. With 4,000 clients and 8 unpinned servers, five admitted
2,137 to 4,980 a second, and a sixth had not ended after 18 s.

With 60 servers, these are the longest waits after the end of an outage of 20 s. The store's restart takes 2.4 s itself.

| clients; calls a second; cores in all | a zone was dead | the store was dead |
|---|---|---|
| 8,000; 30,000; 16 | 0.07 s | 5.5, 4.8, 5.0 s |
| 50,000; 10,000; 32 | not run | [8.1, 9.6, 8.9 s](../docs/known-issues.md) |

### Looking at a large cluster

Ten million tenants in 20,000 groups, under TLS and 2,000 requests a second. The command is
`experiments/readers/run.sh ./tso --tenants 10000000`.

| one command alone | ms | its peak memory, MiB |
|---|---|---|
| `tso status` | 63, 58, 42 | 32, 32, 32 |
| `tso tenant show` | 36, 33, 28 | 32, 32, 32 |
| `tso member list` | 25, 31, 27 | 32, 32, 32 |
| `tso group list` | 445, 350, 296 | 55, 56, 55 |
| `tso status --json` | 1,290, 1,338, 1,217 | 91, 80, 90 |
| `tso tenant list` | 4,814, 5,683, 4,345 | 110, 92, 99 |

The *crowd* is 200 readers and 200 waiting commands, on cores of their own. Its readers take turns, and the slowest
still waited when they were stopped, after 13 s. The host withheld CPU during each run.

| tenants' longest wait, ms | without the crowd | with it |
|---|---|---|
| no fault | 8, 9, 7 | 174, 35, 26 |
| a failover | 56, 57, 57 | 294, 65, 64 |
| an outage of the store ends | 1,417, 1,433, 1,521 | 1,690, 1,616, 3,632 |

### The load generator

One thread of `tso bench --raw --raw-threads 1 --secure --server-procs 1 --rate 75000 --warmup 3s --duration 4s`:

| | 3 servers, 2,000 clients | 60 servers, 8,000 clients |
|---|---|---|
| checked requests a second | 75,257, 74,940, 74,639 | 59,639, 73,262, 70,760 |
| its CPU a request, µs | 11.6, 11.1, 11.0 | 19.1, 14.8, 15.4 |
| p99 of its own delay, ms | 0.40, 0.23, 0.22 | 1,945, 386, 613 |

So in the larger shape one thread is full at that rate. Add threads with `--raw-threads` until `send_lag_p99_ms` is low.
