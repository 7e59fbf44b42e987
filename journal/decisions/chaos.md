# `tso chaos`: real processes, broken under load

Date: 2027-01-04

- **Problem.** The simulator does not run sockets, files, signals or clients that cost CPU.
- **Choice.** A tool breaks a cluster of real processes under load, with a proxy for network faults, and checks every
  answer.
- **Deciding figure.** None; the design was reasoned. The tool caught five planted bugs, one of them only when aimed at
  it. It found seven real faults, all of slow recovery.
- **Superseded in part.** The command is now `tso-lab chaos`. The fixes to redirects and retries gave way to
  [forwarding by any server](any-server.md) and [one retry budget](retry-budget.md).

---

The simulator runs the cores. This runs the rest too: sockets, files, signals, and clients that cost CPU.

## How it is built

**Network faults come from a proxy** at each advertised address, which knows senders by their loopback IP. A user
namespace with kernel rules would cost nothing and be truer, but many containers forbid one, the kernel at hand had no
`netem`, and every test would have to re-execute itself. That was reasoned; only the proxy was built. It added 17 to
20 µs of CPU to a datagram request (30 against 47 to 51 µs, generator included, at 20,000 to 35,000/s on an overloaded
machine), so only clusters that ask for it have one. Its limits:

- All clients are one party. A dead process resets a connection rather than refuse it.
- A socket filter makes a cut TCP path drop packets for real. Where the kernel keeps such filters for root, as ours
  did, the proxy holds the bytes instead: still silent, but TCP does not back off.
- It shares a process with the load. If clients starve it, members' messages are late too.

**A run is a series of episodes**: up to three overlapping faults of 42 kinds, two operators making transfers, then
mending and a wait for every call. Each episode is judged alone, with each tenant's highest earlier answer, so memory
does not grow with calls (under 110 MB after 3 to 6 minutes). A quarter hold their first fault for over 12 s, so that
mending cannot be what restores service.

**Recovery** is the longest part of any call's wait during which one and the same majority and group member were
spared. A later fault elsewhere does not restart the clock. A member with a swapped disk, or a restarted one under
`--strict`, counts as unreachable until it is ready. A seed fixes faults and times, but not who leads by then.

## Can it fail?

Five bugs were planted with `go build -overlay`, at a 250 ms lease.

| planted | caught as | after |
|---|---|---|
| a move drops the floor | backward | 13 s |
| a promotion drops the floor | backward | 13 s |
| a carry without a fence | backward | 53 s |
| no lease check | backward | 116 s |
| standbys do not relay | slow recovery | missed in 180 s; 39 s with `--only` cuts from clients |

After the miss, half of the long faults were left without transfers: a handover can end an outage by luck.

## What it found

No duplicate or backward timestamp, and no crash. Every bug was about time, and each has a regression test.

| seen | cause | fix |
|---|---|---|
| 12 and 13 s, over HTTP | A primary that clients could not reach kept its lease, and every redirect led to it. | A 307 also lists standbys' URLs, which relay. A plain `curl -L` still waits. |
| 10.8 s | A primary that reached one member of three complained only once its lease had lapsed; that member promised on. Revoked, it registered at once and inherited groups that it could not serve. | It complains after a second without a confirmed round, and registers only if it hears a majority. |
| 6.4 s; 12.7 s for two in a row, in the simulator | Members went on promising to a deaf server, so its failover took two leases. | Its renewals say that it is adrift, and get no promise. |
| 46 and 57 s, with 2,000 tenants | In an outage each client redialled every dead process 20 times a second, and sent it a retry for each tenant. The storm outlived the outage. | Dials back off to 1 s; a silent process gets only probes. That episode then took 2.5 s. |
| 41 s, the same run, later | Processes that were back but refusing still drew every retry. | After 4 s of waiting, retries were put 800 ms apart. A client's budget for retries has since taken that over. |
| 7.3 s, at a 250 ms lease | A group's tenants shared one turn among its standbys. Busy ones left it on the reachable standby, so a waiting tenant's every retry moved on to the other. | Each tenant has its own turn. |
| by reading, after a 9.7 s recovery | A standby never claimed a group if relays were answered too late to use, or came over a second apart. | Neither ends the count now. |

The two storms were made worse by the rig: load and proxies had two threads between them, on a machine with three
times more work than cores. Early on, four runs and the test stalled together for two minutes, while the load average
was 138. I blamed the machine; the first storm probably had a part in it.

## Counts

After the last of those fixes: five seeds at once, each at 1,000 requests a second, with no violation. No single run
has lasted 30 minutes. The first two repeat seeds that had shown bugs.

| seed | lease | cluster | seconds | episodes | faults | transfers | timestamps | slowest recovery |
|---|---|---|---|---|---|---|---|---|
| 41 | 3 s | 3 members, 12 servers, 200 groups, 2,000 tenants | 372 | 41 | 77 | 1,502 | 466,789 | 4.4 s |
| 42 | 250 ms | 3 members, 4 servers | 375 | 85 | 163 | 1,861 | 406,087 | 2.1 s |
| 63 | 250 ms | 5 members, `--strict` | 370 | 72 | 137 | 1,044 | 401,430 | 1.7 s |
| 64 | 3 s | the defaults | 375 | 42 | 88 | 1,701 | 395,936 | 5.8 s |
| 65 | 3 s | 5 members | 374 | 46 | 90 | 1,391 | 398,348 | 6.7 s |
| all | | | 1,866 | 286 | 555 | 7,499 | 2,068,590 | |

Before the storms were found, 32 minutes on four other seeds had passed too, on small clusters: size mattered more than
time. So had 6 minutes at a 5 s lease, without root. CI runs 35 s of one seed.

The [audit](audit.md)'s second round made 16 more runs, of 6 or 7 minutes, each in its own network namespace: at both
leases, with 5 members, `--strict` and `--secure`. Seeds were fresh, but for one repeat of 41. None had a violation.

| code | runs | seconds | episodes | faults | slowest recovery |
|---|---|---|---|---|---|
| before that round's one fix | 11 | 4,625 | 757 | 1,442 | 6.4 s |
| final: seeds 2176167817, 2746119107, 3135075503, 4166218822, 2224532472 | 5 | 1,823 | 319 | 614 | 4.8 s |
