# Figures of the builds before the first release

**Only the first section has figures of a build that confirms requests.** The others are of earlier builds, and each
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
