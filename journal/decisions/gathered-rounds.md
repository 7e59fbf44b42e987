# A member gathers a large fleet's early rounds

Date: 2027-01-08. The number of gatherers and the growth of lanes are superseded by [all-gatherers.md](all-gatherers.md).

- **Problem.** The median wait grew with the fleet: 0.76, 1.35 and 2.7 to 3.9 ms among 3, 60 and 201 servers. A round
  cost twelve datagrams, and all servers shared 40,000 rounds a second.
- **Choice.** From 16 servers on, an early round is one small datagram to a nearby member, which bundles many servers'
  rounds. Routine rounds stay as they were. Members use more lanes only under load, and the bare majority is gone.
- **Deciding figure.** With one lane, the median among 201 servers fell from 3.3 ms to between 1.1 and 1.6, and among 60
  from 1.27 to between 1.02 and 1.29. [The finished build](#the-finished-build) has not yet repeated that.

---

The figures of real processes are from 32 otherwise idle cores, with six members, TLS and 2,000 clients, in runs of 3 s:
`tso bench --raw --secure --members 6 --server-procs 1 --clients 2000`, with `--servers 60 --rate 80000 --raw-threads 6`
or `--servers 201 --rate 40000`. No run gave a duplicate, a step back or a needless failover.

## Where the time went

- **The share.** Among 201 servers each had 199 rounds a second, of which routine ones took up to 100. Its 200 requests
  a second got the rest, and a server with a popular tenant had no more. Among 600, rounds were 15 ms apart.
- **Datagrams and wake-ups.** A quiet server begins a round for each request, so a request took 14 datagrams. Among 201
  servers it cost them 375 µs and the store 153, which is 21 cores in all. In a profile of 20 quiet servers and their
  store, `sendmmsg` took 43%, since each datagram wakes its receiver. Go's scheduler took 14% after timers' goroutines,
  allocation 8%, decryption 6%, and reading the clock under 2%. So more rounds could not help, only cheaper ones.
- **The generator.** Among 201 servers a request costs it 26 µs, so its one thread is saturated at 40,000 a second. It
  sent 14 to 149 ms late at p99 in eleven runs of twelve, and that was most of the p99 that we had blamed on the
  cluster. Give that load `--raw-threads 4`.

## The design

An offer has the server's new link, the earlier ones that any member may hold, and what the server has taken. In a
bundle that is about 60 bytes, a third of a renewal. It asks for no lease, and receipts carry no news. So failure
detection, leases and deltas did not change, and a fleet whose gatherers all fail is as it was before.

- **No news needs a refusal.** A member gives no receipt to a server that lacks its members or its revoked keys. A
  server ignores receipts whose time shows that its own clock has stood still. Either then waits for grants.
- **No tags.** We had planned that each member would authenticate its receipt to the server. But a member's key can
  already give a server a false view, and news of its revocation still comes in direct grants.
- **Two paths reorder.** A routine renewal that an offer has overtaken is granted, and leaves the later link in place.
- **No timer.** A bundle leaves when the last has been answered, or is 0.2 ms old, or when it is full.
- **The share is the gatherer's to state.** It counts the servers that used it in the last 30 ms, so idle ones take none.

`spec/rounds.pml` has four more rules, and `spec/keys.pml` one. Half of the simulator's seeded runs gather.

## Each choice by itself

Each cell has two runs. The host withheld CPU during the first run of the first two rows. With 201 servers the
generator had one thread, so only the medians mean much.

| lanes in use; servers for each gatherer | 60 servers: median, ms | p99 | store's µs a request | 201: median | store's µs |
|---|---|---|---|---|---|
| one; not gathered | 1.99, 1.27 | 6.7, 3.7 | 73, 66 | 17.4, 3.28 | 157, 153 |
| four; 32 | 1.45, 1.18 | 4.0, 3.0 | 103, 106 | 5.84, 2.41 | 231, 251 |
| four; all | 1.34, 1.21 | 3.0, 3.2 | 96, 110 | 3.00, 1.54 | 244, 212 |
| two; 16 | 1.03, 1.07 | 2.6, 2.5 | 93, 96 | 1.57, 1.67 | 223, 213 |
| one; 32 | 1.29, 1.03 | 5.4, 3.3 | 75, 65 | 1.49, 1.28 | 169, 171 |
| one; all | 1.02, 1.03 | 3.7, 3.7 | 73, 71 | 1.56, 1.06 | 146, 149 |

Lanes that take turns cost half as much CPU again, so a member now uses one for each 60,000 datagrams a second. Few
gatherers fill their bundles, and many have shorter queues. We took one for 64 servers, in each zone. The threshold of
16 servers is reasoned, and not timed: below it a server's share is over 2,500 rounds a second.

**The bare majority lost.** With three servers at 40,000 requests a second each, it gave a median of 0.84 to 0.88 ms
and a p99 of 2.4 to 2.5. Asking all gave 0.72 and 1.54, for the same CPU in the servers. One late member held up its
round. [The patch](../../experiments/rounds/bare-majority.patch) keeps the code.

## The finished build

The host withheld CPU in all three runs, from 25 to 589 core-seconds, so these need repeating. The generator had four
threads among 201 servers, and still sent over 20 ms late at p99. So its one thread was not the tail's only cause.

| servers | median, ms | p99 | store's µs a request |
|---|---|---|---|
| 60 | 1.29, 1.28, 8.5 | 3.3, 3.4, 53 | 83, 84, 76 |
| 201 | 3.4, 319, 1.46 | 42, 3,642, 44 | 224, 272, 218 |

The store's CPU is nearer that of four lanes than of one, presumably because each stall doubles the lanes in use.

`tso-lab bench leases --members 6 --duration 1s` ran on a quiet host, without TLS, with all holders in one process.

| holders | rounds a second, thousands | cores for the mean member | median round, ms | mean wait, ms |
|---|---|---|---|---|
| 100, with two gatherers | 147, 137, 144 | 1.0, 1.0, 1.0 | 1.3, 1.6, 1.4 | 2.4, 2.8, 2.4 |
| 600, with six | 249, 277, 261 | 1.9, 1.9, 1.9 | 6.5, 6.1, 6.9 | 15, 14, 16 |

That is six times the rounds that 600 servers had, but half of their share, and far slower than in the simulator. It is
not traced: the lanes share two locks, and the holders one scheduler. The mean wait errs high, since a holder misdates
receipts that name a routine round.

## 600 busy servers

In the simulator each server is asked 2,000 times a second, and work takes no time. These are how long requests were held.

| servers; round trip to a majority | median, ms | p99 | datagrams a second at the busiest member |
|---|---|---|---|
| 60; 0.1 ms | 0.42 | 0.99 | 133,000 |
| 60; 1 ms | 1.30 | 1.66 | 81,000 |
| 600; 0.1 ms | 0.87 | 2.47 | 214,000 |
| 600; 1 ms | 1.73 | 2.53 | 197,000 |

**A wrong guess:** that bundles would be a small part of a member's datagrams. One holds only a dozen offers, so with
their receipts they are a third. Members that could read only 200,000 a second were overloaded, servers fell back on
renewals, and the medians were 1.6 and 2.5 ms, with a p99 of 17. Such a fleet needs members with four lanes.

**Another:** that a server could tell a late round by its gatherer's usual round trip. It then got used to a gatherer
that was 8 ms slow. It now goes by the round trip of its renewals.

## The pause

A queue of 2 ms and one late grant made a quiet server's rounds pause for 16 ms, on any link. But a pause frees only the
room that grants would take. The grants of a round arrive together, so the gaps between them show the link's time for a
packet, as in packet-pair probing. The pause is now at most 16 such times. At the simulator's ports of 850 packets a
second that is still 16 ms, and their overloads end as before. Where a packet takes 10 µs it is 0.16 ms.

## The roofline, and what is left

| | floor | measured, with one lane | what is above the floor |
|---|---|---|---|
| median among 60 and 201 servers, ms | 0.32, two of an echo's round trips; 0.48 through a gatherer | 1.0 to 1.3; 1.1 to 1.6 | Up to 0.25 ms between a server's rounds, and 0.2 between bundles. The rest is presumably six wake-ups in a row, on cores that are over half busy. |
| p99 among 60, ms | an echo's is 0.4 | 3.3 to 5.4 | Not traced. |
| datagrams for a quiet server's request | 2 | 4, and a share of a bundle | The offer and its receipts. |
| servers' CPU a request among 60 and 201, µs | an echo's is 25 among 60 | 139 to 163; 283 to 342 | Routine rounds, which Go's timers begin. |

Gathering saved the servers only about a tenth of their CPU. Routine rounds are now most of the datagrams: up to
240,000 a second among 201 servers, against 160,000 for requests. To gather those too, or to space them further, would
lengthen every failover, which matters more. Neither was tried.

## Beside the build before

Three alternating runs of 4 s, against 8c5a68fb. The host withheld CPU in all but the last of the gathered runs, and most in
the first of each, so only the CPU is a firm result: gathering costs the store a quarter to three quarters more.

| | not gathered | gathered |
|---|---|---|
| 60 servers: median; p99, ms | 5.6, 2.5, 1.4; 24, 8.0, 4.4 | 3.3, 1.5, 1.3; 84, 3.7, 3.4 |
| the store's µs a request | 55, 74, 67 | 75, 93, 92 |
| 201 servers: median; p99, ms | 17, 15, 5.0; 71, 91, 284 | 4.5, 2.6, 1.9; 158, 42, 26 |
| the store's µs a request | 121, 137, 165 | 214, 227, 242 |

The first gathered run among 60 servers had one needless failover.
