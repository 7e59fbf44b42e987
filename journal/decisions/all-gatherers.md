# Every near member gathers, and full rounds overlap

Date: 2027-01-10. It follows [the phases of a call](phases.md), and supersedes the number of gatherers and the growth of lanes in
[gathered-rounds.md](gathered-rounds.md).

- **Problem.** Among 60 servers the median wait was 1.13 ms and p99 4.3, against aims of 0.9 and 3. Six gatherers with one lane each
  had looked better, but their failures were unmeasured. On many machines a request waited two round trips for its round.
- **Choice.** Servers spread over all the members near them. Only a standing backlog adds a lane. A server leaves a late gatherer
  for the next, and never for renewals. A round for 24 requests overlaps even behind a queue. Every answer is confirmed as before.
- **Deciding figure.** Six gatherers with one lane beat the base's median in all four runs, by 4 to 30%, and at 100,000 requests a second the
  store took a fifth less CPU. In the simulator a failed gatherer holds a request for 11 ms at most, as before.

---

[A patch](../../experiments/usual-wait/gatherers.patch) has variants take turns within one run, as in [phases.md](phases.md), and counts
offers, bundles and lanes. The machines were VMs of 32 AMD cores. **Their hosts withheld up to 28% of the CPU,** so only figures of one
run compare, and a difference of a tenth means nothing. Each figure is the median of a variant's turns.

## Gatherers and lanes

Sixty servers. Each cell has the median in ms, p99, and the store's cores.

| requests a second; the host withheld | 100,000; 9% | 100,000; 20% | 100,000; 25% | 20,000; 28% |
|---|---|---|---|---|
| before | 2.29, 6.7, 8.4 | 1.84, 5.9, 8.5 | 1.91, 6.5, 7.5 | 1.01, 3.1, 4.5 |
| one lane | 2.09, 8.1, 5.9 | | | 1.05, 3.2, 4.0 |
| six gatherers | 2.34, 8.9, 8.8 | | | |
| three, with one lane | 1.86, 6.4, 5.8 | | | 0.86, 2.5, 4.6 |
| **six, with one lane** | 2.19, 7.4, 6.5 | 1.69, 6.4, 6.4 | 1.33, 5.4, 5.9 | 0.84, 2.5, 4.7 |
| six; lanes double after four full reads in a row | | | 1.95, 9.2, 7.2 | |
| direct rounds, with one lane | | 2.20, 6.6, 6.2 | | |

**A wrong guess:** that six gatherers would cost the store much more at a moderate load. They send 12,800 bundles a second against
7,100, which cost 4% more CPU. So their number need not follow the load, and the rule for it is gone.

**Stalls had kept the lanes doubled.** One full read of 64 packets doubled them, which at 50,000 a second is a stall of 1.3 ms. The
mean packet met 3.5 lanes, and a read found 2.9 packets, against 6.4 with one lane. Four full reads in a row still gave 2.2 lanes.
A lane is now behind after 1,024 packets in full reads, which is about 10 ms of its work. Lanes also follow the rate, with one for 80,000
packets a second. At the old 60,000, each of six gatherers was on the edge of a second lane.

## Late gatherers

A server used to pass over a late gatherer for 1 s. On busy machines every member is late at times, so servers ran out of gatherers,
and sent renewals, which made the members later still. With six gatherers of one lane:

| | early rounds without a gatherer, a second | median, ms | p99 |
|---|---|---|---|
| a late gatherer is passed over | 9,600 | 2.04 | 7.4 |
| it is kept | 630 | 1.71 | 6.1 |

Another run gave 2.19 and 1.83. That variant also kept silent gatherers. To keep a gatherer for good would keep a slow one too, so a server now turns to the next. A silent one
is still passed over. With late gatherers kept and one lane, one, two and six gatherers gave medians of 2.23, 1.86 and 1.21.

Nothing clear came of bundles 20 or 500 µs apart, exact timers, no rest, rounds 0.1 ms apart, fewer routine rounds, or lanes that spin.

## A gatherer fails

In the simulator, 60 servers are each asked 500 times a second, and the first member fails. Before, it gathered for the whole fleet, or
for its zone. These are how long requests were held, in ms, under the worse of two seeds.

| | one zone: p99.9 before; after | longest | zones 1 ms apart: p99.9 | longest |
|---|---|---|---|---|
| it is dead | 3.7; 1.6 | 9.7; 7.7 | 4.2; 1.8 | 10.8; 11.0 |
| it and another are | 4.0; 3.4 | 9.1; 10.2 | 5.1; 4.8 | 10.9; 10.9 |
| it is stopped for 70 ms in every 100 | 4.7; 2.6 | 10.1; 10.1 | 4.9; 4.3 | 10.8; 11.0 |
| all that it sends is 8 ms late | 4.1; 1.2 | 10.0; 8.1 | 4.7; 3.2 | 10.8; 8.9 |

Either way the next routine round ends the wait. What has changed is that any member's failure now touches a sixth of the fleet,
where one member's touched all of it.

## Rounds behind a queue

Rounds did not overlap behind a queue, lest they keep it full. So a request waited out half of one round, and then the whole of its own.
But a busy server's rounds are a small part of any queue. The pause behind a queue already ended once 24 requests waited, and the same
test now lets a round overlap. A server still has at most four on their way, and keeps to its share.

| | before | after |
|---|---|---|
| simulated, 20,000 requests a second behind 10 ms: the median hold; p99, ms | 15.7; 21.0 | 12.0; 15.4 |
| the same, with gathered rounds | 15.7; 22.0 | 12.5; 14.0 |
| twelve real servers at 600,000 a second, with 8% withheld: the median wait; p99 | 3.19; 11.8 | 2.52; 9.8 |

The last row is one run, in which two variants that should have changed nothing gave 2.87 and 2.88. It has not run on many machines.

## Whole runs

These compare 52cc29cb, in which full rounds already overlap, with ce0ac06d. Each is one run, with 60 servers at 100,000 a second.
The host withheld 14% of the CPU in the first run of the first row, so there only the CPU compares. It withheld under 2% in the rest.

| before; after | median, ms | p99 | longest | store's µs a request |
|---|---|---|---|---|
| no fault | 2.13; 1.21 | 9.8; 5.2 | 24; 24 | 97; 62 |
| the busiest member is stopped for 70 ms in every 100 for 3 s, and later for 1.5 s | 1.44; 1.12 | 4.6; 4.6 | 16; 15 | 74; 67 |
| a zone is killed, with two members | 1.63; 1.42 | 22; 24 | 180; 176 | 64; 57 |

**So the median fell by 13 and 22% on a quiet host, p99 did not move, and both aims are still missed.** That host was slower than the one
that gave 1.13 ms for the old design.

Twelve servers do not gather. On ce0ac06d their longest wait was 31 ms with no fault, 37 after a kill, 92 after a lost zone, and 57 with a
starved server, in one run each. [The earlier figures](third-gains.md), from another host, are 24, 39, 85 and 55. With no fault p99 was 10.6,
against 6.7. No run had a wrong answer, and the only failover that the benchmark did not cause itself came with the starved server.

So twelve servers at 600,000 a second were then run three times in turn, on a host that withheld up to 5%.

| | median, ms | p99 | longest | store's µs a request |
|---|---|---|---|---|
| bdc97298 | 1.57, 1.28, 1.55 | 22.4, 14.2, 9.2 | 69, 47, 33 | 5.3, 5.5, 5.2 |
| 78eb5cc0 | 1.45, 1.71, 1.05 | 18.3, 8.5, 6.8 | **233**, 30, 24 | 7.0, 6.7, 5.5 |

The wait of 233 ms came with no failover, and is untraced. The store's extra CPU is presumably the rounds that now overlap.
At 900,000 a second, one run of 78eb5cc0 had a median of 2.9 ms, a p99 of 17.9 and a longest wait of 107. At 12,000 its median was 0.63,
and servers and store took 6.1 cores, which is 44% of what they took at 600,000. A saturated server was not timed again.

**The agent is no slower than in 0.2.0,** by no change of this entry. `tso bench --via local --agents 1 --clients 4 --working-set 4000
--rate 100000 --duration 3s` ran three times in turn. The medians were 1.88, 1.77 and 1.79 ms for 0.2.0, and 1.74, 1.88 and 1.53 for 78eb5cc0.
Their p99s were 5.1, 4.4 and 5.0, against 4.6, 4.6 and 3.7.

## What stands in the way

**Sixty servers: wake-ups.** With twelve servers at 2% of their peak, when nothing queues, each hop took 0.11 to 0.18 ms, and the generator sent
0.08 late. A gathered call has six hops, and its median was 0.92 ms there. A direct call has four, and took 0.69, but sixty servers'
direct rounds overload the members. So on such a host the aim of 0.9 is the floor of an idle fleet.

**Zones: the relay.** Fifteen servers at 150,000 a second pass it about 500,000 datagrams a second, on eight threads. With 9% withheld it
was 4.3 ms late at p99, and a call passes it four times. The typical call took 5.1 ms: 0.2 sent late, 1.55 on its way and resting in
the socket, 0.15 waiting for a round, 2.05 in the round, and 0.9 on its way back. The wires account for 1.7 of that. The slowest calls spent
1.9 ms waiting for a round, and 9.9 on the three ways. To overlap all rounds cut the first to 0.7, but lengthened the ways, since the relay
then had more to carry. Gathering gave 4.4 ms and a p99 of 10.0, against 5.1 and 12.3, in one run. In a run that lost a fifth of its CPU, giving the
relay eight cores of its own, on which it spins, cut its mean lateness from 3.5 ms to 1.6. The aim of 6 needs real zones to judge it.

**A light load: twelve datagrams a request.** At 12,000 a second nearly every request has a round of its own, and every datagram wakes a thread.
Servers took 2.9 cores and the store 2.6, which is 36 µs for each renewal. In a profile of a quiet server and a member, switching
and waking threads took 32%, and no function of ours 1%. Gathering took 2.0 and 2.7 cores, and added a third to the wait. Fewer routine rounds and one lane
changed nothing. The aim is 2.7 cores in all, and the store alone takes that. Only rounds that requests wait for would reach it.
