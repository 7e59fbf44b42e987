# The phases of a call, and locks that slept

Date: 2027-01-10. It follows [the usual wait](usual-wait.md).

- **Problem.** Among 60 servers the median wait was 1.26 ms and p99 5.6, against aims of 0.9 and 3. A call through the agent
  took 0.6 to 0.7 ms longer than in 0.2.0. With zones 1 ms apart, p99 had not been measured on this build.
- **Choice.** Three locks spin for 50 µs before they sleep: a client's, the grant path's, and that of the paths to peers. A gatherer
  sends bundles before answers. The agent writes once for all the replies that are waiting. No rule of the protocol changed.
- **Deciding figure.** Within one run, the agent's median fell by a quarter, and that of 24 servers by a sixth, with
  members held to one lane.
  **The aims for 60 servers and for zones are still missed.**

---

[A patch](../../experiments/usual-wait/phases.patch) has every process write its times for a round to one shared file, where the
generator finds those of one call in eight. Variants take turns every 0.25 or 0.4 s of one run. A median or a p99 is the median of a
variant's turns. The machines were VMs of AMD cores, whose hosts withheld up to half of the CPU, so only figures of one run compare.
The patch lacks the later variants: the paths' lock, four members, and the agent's but for small datagrams.

## Where a call's time goes

Mean µs of the calls between the 40th and 60th percentiles, and between the 98th and 99.8th. A datagram's way begins when its
sender's batch does, so it includes the sending of those before it. The host withheld about 8% of the CPU, and then 0.5%.

| | 60 servers, gathered: typical | slowest | 15 in three zones, direct: typical | slowest |
|---|---|---|---|---|
| the generator sends late | 120 | 1,190 | 110 | 490 |
| the request's way, and its rest in the socket | 240 | 2,130 | 1,330 | 3,780 |
| the wait for a round to begin | 0 | 890 | 30 | 1,820 |
| the offer's way | 170 | 860 | | |
| the wait for a bundle | 100 | 90 | | |
| the bundle's round trip, or the renewals' | 460 | 2,100 | 1,780 | 3,490 |
| the answer's way | 290 | 1,210 | | |
| the reply's way | 180 | 1,580 | 680 | 1,550 |
| **median; p99, ms** | **1.45** | **3.6** | **3.76** | **9.8** |

**No phase stands out.** Among 60 servers each of six hops takes 170 to 290 µs, and the slowest calls lose time at all of them, in
the generator too. Even at the quickest hop's pace the median would be 1.1 ms. Threads waited for a core about as long as they ran.
The gatherer has 0.85 ms of the typical call, since its lanes send an answer to each server, and that send wakes the server.

**With zones, the relay hides the product.** It was 0.05 ms late at the median, but 3.2 ms at p99, and a call passes it four times.
Its delays look like a queue, so rounds stop overlapping. To overlap them anyway gave 4.66 and 11.1. Gathering gave medians of 3.9 to
4.8, and a p99 of 7.5 to 10.9; the two best of those also met one stall of over 0.1 s.
The aim of 6 needs real zones, or a quicker relay.

## The fleet's variants

Medians in ms. The first two runs have 60 servers at 100,000 a second on 32 cores, and the third 24 at 36,000 on 12.

| the host withheld | 8% | 14% | 1% | store's cores in the last |
|---|---|---|---|---|
| before | 1.45 | 3.50 | 2.28 | 4.9 |
| four lanes | 1.56 | 3.32 | 2.02 | 5.1 |
| two lanes | 1.38 | | | |
| one lane | 1.62 | | 1.91 | 3.6 |
| **locks spin and bundles go first,** with four, two and one lanes | 1.54 | 3.09 | 1.60 | 3.6 |
| six gatherers | | | 1.78 | 4.4 |
| six gatherers with one lane each; their bundles go first, except in the first run, where they spin | 1.15 | 2.20 | 1.61 | 3.7 |
| three gatherers with one lane each | 1.59 | | | |

The two changes that were kept were timed only together. They cut the bundle's round trip from 460 to 390 µs in the first run, where
the paths' lock did not yet spin, and from 560 to 420 in the third. The median gained clearly only in the third.

With four servers at 100,000 a second, a kill cost 32 and 60 ms afterwards, and 64 and 52 before. Twelve were not timed.

**Six gatherers with one lane each are the best lead.** They also beat the base in a run that lost a third of its CPU, by 4.7 ms to
7.0, but in another they were no better than three. They were left out because a bundle then has few offers, so the store should pay
more at a moderate load. That was not measured, and nor was a failover. A rule would need the number of gatherers to follow the load.

Nothing clear came of short slices, exact timers, lanes that spin, more offers or bundles, or fewer routine rounds. To pin servers
to cores, which is no change of the product, gave 1.06 ms against 1.48.

## The agent

`tso bench --via local --agents 1 --clients 4 --working-set 4000 --rate 100000`. Three runs in turn on a quiet host gave medians of
1.68, 1.98 and 2.34 ms for 0.2.0, and 2.39, 2.68 and 2.96 before these changes.

| median; p99, ms | 32 cores | 12 cores |
|---|---|---|
| before | 2.44; 5.8 | 3.72; 11.0 |
| the client's lock spins | 2.13; 5.9 | 2.76; 8.4 |
| one write for up to eight datagrams | 2.22; 5.0 | 3.37; 10.2 |
| **both** | 1.88; 5.1 | 2.77; 7.7 |
| and only one datagram in flight to a server | 1.92; 6.0 | 2.30; 9.5 |
| and four | 2.30; 8.4 | |
| another goroutine writes, alone | 2.14; 5.4 | |

Five whole runs in turn on the 12 cores were noisy. Their medians were 1.9 to 3.2 ms for 0.2.0, 3.0 to 4.8 before, and 2.2 to 4.2
after; the middle ones were 2.9, 3.7 and 3.1. So most of the gap is closed, and it is not shown that all of it is.

**A wrong guess:** that calls waited for the window of two datagrams. To send one as soon as it had eight or four requests made
the median worse in five runs of six. The agent's reader is the bottleneck, and each datagram costs it several wake-ups.

## A light load

Twelve servers at 12,000 a second, which is 2% of their peak, on 12 cores.

| | median, ms | servers' and store's cores |
|---|---|---|
| as it is | 0.36 | 2.5, 2.2 |
| early rounds ask only four members | 0.34 | 2.3, 1.9 |
| rounds are gathered | 0.50 | 1.6, 2.5 |
| a quarter of the routine rounds | 0.34 | 2.4, 2.2 |
| rounds are 2 ms apart | 2.42 | 1.8, 1.7 |

The aim is about 2.7 cores in all. None comes near it, and the nearest has seven times the wait.

## Four saturated cores

Nothing was changed. In a profile, on a host that was withholding CPU, sending took 53% and receiving 14%. The core took 10%, its
rounds' sending 5%, and spinning for its lock 3%. So the lock does not explain why four cores serve only 3.0 times what one does. The
server left 0.4 to 0.7 of its cores idle, against the echo's 0.2 to 0.3. Neither shorter rests nor closer rounds changed that clearly.
