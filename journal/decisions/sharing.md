# Sharing a process

Date: 2027-01-04

- **Problem.** Each limit on connections, handshakes and memory was a total, so one attacker could take all of it.
- **Choice.** When something runs out, the party that uses the most gives way. Connections are charged for their memory.
- **Deciding figure.** The options were reasoned. Under a flood of costly handshakes, 10 new clients of 10 were served,
  against none. Attacks that had taken up to 1,121 MiB took under 200, or 222 when combined.
- **Superseded in part.** The default of `--client-memory` and the pool for unauthenticated connections
  [were both raised](dialing.md#crowds), to fit an honest fleet. So one certificate can now take more memory than these
  figures show.

---

[Three attacks](attacks.md) left two of a review's findings open: one address's costly certificate chains shut out new clients, and one certificate
could take every connection. Each limit that we had was a total, so whoever came first could have all of it.

## The options

Only the last was built. The others were reasoned.

| option | why not |
|---|---|
| A fixed quota for each address and certificate | 8,000 honest nodes may share a certificate, and a load balancer's address. A quota that admits them stops no attacker |
| Refuse long chains before checking them | `crypto/tls` has no hook before its check. With a check of our own, every refusal would reach the caller as "bad certificate" |
| Charge each connection for the bytes that it has buffered | gRPC does not tell them, and we would have to parse HTTP/2 a second time |
| **Share what runs out: the party that uses the most gives way** | It needs no number for a party, and changes nothing while there is room |

Package `share` has that rule for places and for CPU time. It replaced the limiter's list, its map of addresses and three of its constants. Some details took thought.

- A full pool evicts the largest party's oldest connection, even for a newcomer of the same party. Refusing would let one host lock out all the others behind its NAT.
- The pools follow the limit on open files. Before, a process with fewer than 32,768 ran out of files before any limit applied.
- The review's attacker and its victims had one address, which fairness between addresses cannot help. A costly chain is a long one, so long handshakes are a party of their own.
- Only operators need messages of a megabyte. gRPC has one limit for a server, so operators now have a server of their own.
- Reading the new request path, we found that one tenant could fill a forwarder's list of parked requests. A test of the core shows it; the floods below were too slow to.
- A reader with a backlog no longer answers or logs peers' datagrams that it cannot decrypt.

## Measurements

Three members and three servers under TLS, with the adaptive lease, shared 4 cores of a busy machine. The attacker and the victims shared 2 more. Each attack ran once on each build, for 6 s,
and ten new clients had the last 4 s to be served. With no attack, the victims' longest wait was 1 to 7 ms, and the largest process had 28 MiB.
The bars were: a wait within 100 ms of that, no server revoked, under 200 MiB, and every new client served. Each cell is before → after.

| attack | longest wait, ms | revoked | largest process, MiB | new clients |
|---|---|---|---|---|
| a stranger's 1 MB health checks | 8 → 4 | 0 → 0 | 29 → 28 | 10 → 10 |
| 30,000 requests a second for 65,536 values, at each of two forwarders | 16 → 9 | 0 → 0 | 52 → 53 | 10 → 10 |
| 60,000 a second for a tenant that does not exist, at each server | 22 → 17 | 0 → 0 | 75 → 74 | 10 → 10 |
| 128 costly chains a second at each member, from another address | 14 → 20 | 0 → 0 | 47 → 49 | **0** → 10 |
| the same, from the victims' address | 8 → 11 | 0 → 0 | 48 → 48 | **3** → 10 |
| one certificate opens about 15,000 silent connections to a member | 25 → 12 | 0 → 0 | **424** → 85 | 10 → 10 |
| about 13,000 that begin gRPC | 10 → 31 | 0 → 0 | **542** → **629** | 10 → 10 |
| over 12,000 of those, to three members that may each open 4,096 files (12 s) | 33 → 25 | 0 → 0 | **204** → 192 | **0** → 10 |
| 4,000 unfinished calls of 1 MB | 43 → 53 | 0 → 0 | **1,032** → 31 | 10 → 10 |
| 40,000 unfinished calls of 16 kB | 68 → 42 | 0 → 0 | **1,121** → **599** | 10 → 10 |
| 250,000 forbidden requests a second | 10 → 8 | 0 → 0 | 28 → 28 | 10 → 10 |
| 250,000 forged tickets a second | 18 → 6 | 0 → 0 | 36 → 33 | 10 → 10 |
| 400,000 datagrams a second under an unknown key, at a server's socket for grants | 31 → 12 | **2** → 0 | 28 → 28 | 10 → 10 |

**Two attacks missed the bar for memory,** until [the review below](#an-independent-review). A certificate whose connections and calls looked like an honest fleet's got a fleet's memory, at about 50 KiB a connection and 35 KiB a call.
Full pools would take over 1.5 GiB, by arithmetic, and more if the peer also leaves its replies unread. We chose that over a quota that would turn the fleet away.
The floods of forbidden requests and forged tickets did not overload the server, so they say nothing of faster ones.

The pool for strangers is smaller than it was, so we also started 4,000 clients at once, with one address and one certificate, and the whole cluster on one core.
The last was served after 12.4 and 7.8 s before, and after 10.4 and 8.7 s now. A fleet at many addresses was not tried.

## The smaller findings

- **A false report of queueing** made a server look congested. The server cannot see a queue in the network, so it cannot check the report. It now wants reports from most of the groups that it served.
- **Padding hid a deletion** beyond the 512 bytes of a command that were logged. Commands are now logged whole.
- **Forbidden requests** are shed like others, under one ID of their own. Under the ID that they name, they would have used up that tenant's share.
- **DNS rebinding** is refused under `--insecure` and at the profiler. We cannot tell a load balancer's name from an attacker's, so `--http-host` lists such names.
- **Metrics** are refused to a client that is limited to some tenants. Asking for an operator's certificate would have given every scraper the power to delete tenants.

## An independent review

The review read the request path, forwarding above all, and attacked it as above, with the cluster on 2 cores. It found no way to a wrong timestamp, to another tenant's
values or route, or to a crash. It did find that **a stranger could still take 815 MiB**, because 32 KiB on the wire can be thousands of headers in memory. And one
connection could take a gigabyte, by never opening its window for replies. So a count of connections or calls says little about memory.

Pools now hold bytes too. A connection is charged for itself, its calls, their headers and its unwritten replies. We did not measure the heap instead, because a large catalog
would then evict clients. The price is a flag: 8,000 streams at one process look just like the attack, and do not fit 200 MiB whatever we do.

| attack | largest process, MiB |
|---|---|
| a stranger's 2,000 HTTP requests with 4,000 short headers each | **815** → 32 |
| a stranger's 8,000 health checks with 400 headers each | **342** → 59 |
| 1,000 streams whose replies are never read | **928** → 118 |
| connections that begin gRPC (4,600 were opened in the time) | **629** above → 162 |
| 40,000 unfinished calls of 16 kB, which are now too large | **599** above → 48 |
| 40,000 unfinished calls of 1 kB | 122 |
| 40,000 idle streams | 167 |
| 400,000 finished calls whose replies are never read | 113 |
| 100,000 requests a second, each for another tenant that does not exist | **212** → 148 |
| idle streams, a stranger's health checks and its unfinished handshakes, all at once | **222** |

In each run no server was revoked, every new client was served, and the longest wait was at most 81 ms. Each figure is from one run. With the default, 4,000 Go clients on one certificate were all served,
as were 400 gRPC connections with four callers each at one server, and none lost a connection for memory.

Our first version still reached 425 MiB with idle streams. An evicted connection went on starting the calls that TLS had buffered, and then queued for admission before it freed them. We had also charged a stream as little as a call.

**Made-up tenants.** A certificate for a range of IDs had a share of a forwarder's parked requests for each ID, and filled the list. With that mended, a neighbour in the core's test still waited 201 ms:
the forwarder asked a primary about each ID, and those requests filled the window for that primary. Unknown tenants now have one share, and a forwarder asks only the store about them.
A flood for a tenant whose requests the primary parks, as during a move, filled the same window. That cost a neighbour 23 ms in the core's test, whose round trip is 1 ms, and by arithmetic
nearly 200 ms on a quicker network. A forwarder now treats such a tenant as overdue, and overdue tenants have only a sixteenth of the window.

Floods of positions from the future, of large forwarded requests with false reports of queueing, and of an unknown tenant at the store cost others at most 15 ms, and 54 MiB in all. Locate, the tags for client and zone, the limits
and the room for replies were only read. [threat-model.md](../../docs/threat-model.md) lists what remains.

Of the tests that this work had changed, one had been overwritten by accident and three had become looser. All four are mended.

## An honest fleet

A later review started 6,000 Go clients at once, with one address and one certificate, and only 2,796 were served in 90 s. So we compared the builds from before and after
this work, with `experiments/stampede/secure.sh`. The cluster had 4 cores and the clients 8, on a machine whose load average was 75 to 135. A client asked once a second.
Each figure is a run, and is the seconds until the last client was served.

| the crowd, under TLS | before | after | after, with `--client-memory` raised |
|---|---|---|---|
| 8,000 Go clients, 3 members | 2.9 | 3.0 | |
| the same, 5 members | 3.4, 3.8, 3.6 | 5.6, 3.6, 4.0 | |
| the same, 3 members, and the whole cluster on one core | 214 unserved at 20 s | 18.4 | |
| 6,000 Go clients in one process | 2.2 | 2.7 | |
| 2,000 with streams only, one tenant each, 20 servers | 2.8 | 2.4 | |
| 2,000 with streams only, ten tenants each, so nearly 2,000 streams at each of 3 servers | 3.5 | **6.8** | 4.3 |
| rounds of ten calls that those finished, a second | 1,568 | **688** | 1,426 |
| 3,000 HTTPS clients with keep-alive, one server | 1.0 | 1.4 | 1.3, 1.2, 1.1 |
| connections that those lost in 10 s | 0 | **28,650** | 3,189, 2,561 |
| 8,000 with streams only, one tenant each, 20 servers: unserved at 15 s | 0, 0, 1,359 | 660, 597, 3,650 | 3,061, 788, 889 |
| 2,000 with streams only, 40 tenants each, 20 servers: unfinished at 15 s | all | all | |

We could not reproduce the review's burst, and do not know its cause. Go clients that use datagrams start about as quickly as before, and no process ran short of memory for them.

Clients that keep connections do suffer beyond the default. Closing the oldest connection is the worst rule for clients that come back in turn, so a pool that holds
two thirds of them made nearly every request reconnect. With more memory, HTTPS clients still lost about 3,000 connections, as many in 5 s as in 10. The log
blamed the count of connections. So those were lost at the start, from the pool for strangers, which has 1,250 places when a process may open 20,000 files.

The last two rows overloaded the cluster's cores on both builds, and leases lapsed. Still, the old build served all 8,000 in two runs of three and the new one in none of six,
whatever its memory. We suspected the smaller pool for strangers, whose oldest connections may be those whose handshakes have been paid for. So we ran four variants in turn, three times:

| 8,000 with streams only, one tenant each, 3 servers | unserved at 12 s |
|---|---|
| before | 847, 2,786, 4,320 |
| after | 6,687, 6,743, 6,339 |
| after, with `--client-memory 1536` | 5,452, 4,474, 6,446 |
| that, and 10,000 places for strangers in place of 1,250 | 5,002, 1,388, 753 |

**So a fleet on streams starts more slowly than it did when CPU is short, even with enough memory,** and the pool for strangers is the likely cause. The runs are noisy, and no
variant met 10 s. This is not mended: a larger pool must first be tried against the attacks above, since each stranger costs memory.

We kept the default and the rule, and [operations.md](../../docs/operations.md#a-large-fleet) now says what to set. The alternatives were only reasoned. A default that holds 8,000 streams lets one
certificate take over a gigabyte. Closing the newest connection would keep most clients steady, but would shut the rest out for good, and let leaked connections do the same.
