# A server reads in turns, and its rounds overlap

Date: 2027-01-08. [Gathered rounds](gathered-rounds.md) supersede its bare majority, its lanes and its pause.

- **Problem.** A request cost a server three times what it cost an echo, and a burst could leave its waits at over 10
  ms. [The roofline](roofline.md) found most of the cost in wake-ups and renewals.
- **Choice.** One thread reads grants and requests, and a busy one lets requests gather in their socket for 0.35 ms.
  Rounds overlap, and a busy server's go to a bare majority. Members can answer on four cores, [but use one](#lanes).
- **Deciding figure.** At 40,000 requests a second under TLS, a request costs 12 to 13 µs, where it cost 24. An echo's
  costs 7 to 9. That was with a rest of 0.6 ms; see [how long to gather](#how-long-to-gather).

---

All figures are from 6 cores of a VM whose other 26 were busy, on loopback, in runs of 2 to 5 s. One build varies by 15%
between runs, and by half when the machine is at its busiest. "Before" is commit 534b3ecd. No run gave a duplicate or a
step back.

## What a round costs

A renewal costs the server 10 to 19 µs to send, because it wakes a member. With the wake-ups for its grants, a round
costs as much as ten requests. A server that begins a round whenever it can therefore fills its core at any rate above
about 20,000 a second. Cheaper code only buys more rounds, which is why so many of the roofline's sketches gained
nothing.

## Each change by itself

One server on one core, six members, 1,000 clients under TLS, 40,000 requests a second.

| | server's µs a request | store's | median, ms | p99 |
|---|---|---|---|---|
| an echo | 7.5, 7.2 | | 0.14, 0.14 | 0.3, 0.3 |
| before | 24.0, 24.4 | 22, 23 | 0.83, 1.01 | 10.6, 5.1 |
| only: no reflection in renewals and grants | 24.0, 24.0 | 21, 19 | 0.76, 0.70 | 11.0, 11.6 |
| **all the changes** | 12.4, 12.8, 13.3, 12.3, 12.1 | 12, 12, 14, 12, 12 | 0.76, 0.77, 0.81, 0.76, 0.75 | 2.0, 3.0, 2.3, 3.7, 1.7 |
| all but gathering | 23.4, 23.8 | 24, 23 | 0.34, 0.32 | 2.0, 3.8 |
| all but the bare majority | 11.1, 12.0, 15.2, 13.7, 14.2 | 12, 12, 18, 15, 15 | 0.69, 0.70, 0.93, 0.78, 0.80 | 1.1, 1.2, 3.6, 1.7, 1.6 |

- **Gathering is a trade:** half the CPU in servers and store, for 0.4 ms more in a busy server's median. It is the
  network card's interrupt moderation, in the shell. A reader rests for 60 µs for each datagram that it found beyond the
  first, so the rest grows only above about 20,000 datagrams a second, and a lone caller meets none. Limits of 0.5 and
  0.7 ms gave 14.0, 13.5 and 13.0, 13.9 µs, and medians of 0.73, 0.68 and 0.89, 0.95 ms.
- **The bare majority** won three pairs of five, by about 1.8 µs, and lost the other two by about 1. In the profile it
  took renewals from 26% of the server's time to between 17 and 23%. Its p99 was worse in four pairs, since a slow
  member now holds up a round. It is kept for the store's sake: a member then gets two thirds of a busy fleet's rounds.
  The case for it is weak, and to raise `busyRound` turns it off.
- **The report of load** sorted every tenant that had asked, each second, under the lock. With 40,000 tenants the ticks
  took 9 ms of each second. It now sorts 256. With that and the reuse of parked requests, p99 went from 10.2 to 2.8 ms
  in one pair of runs.
- **Turns on one thread,** with gathering and batched replies, took 22.3 µs to 18.6 in a busier hour.
- **A forwarded request** took 4.4 µs to decode and check under TLS, and takes 2.1 now that the list of fields is made
  once.

## How long to gather

The runs above had one server, and a limit of 0.6 ms. On 32 idle cores, with three servers at 40,000 a second each, that
limit made the median worse than the released build's 0.79, 0.90 and 0.98 ms. An echo's was 0.16, at 9 to 10 µs.

| the longest rest | median, ms | p99, ms | CPU a request in servers; in the store, µs |
|---|---|---|---|
| 0.6 ms | 1.04, 1.12, 1.22 | 2.4, 2.7, 3.8 | 16, 17, 18; 10, 10, 11 |
| **0.35 ms** | 0.79, 0.90, 0.88 | 2.0, 2.3, 2.3 | 18, 19, 19; 11, 12, 12 |
| 0.15 ms | 0.78, 188, 0.85 | 2.1, 759, 2.7 | 20, 21, 20; 14, 13, 14 |

The host withheld CPU in the second round, which is presumably why one run collapsed. No limit reaches 1.5 times the
echo's CPU. The wait ranks above CPU, so we took 0.35 ms. One core that was offered 120,000 a second did not keep up under
any of the three in this series, with medians of 7 ms and more. In an earlier series it had 1.0 to 1.6 ms.

## The most that a server serves

| | before | after |
|---|---|---|
| one core under TLS, offered 120,000/s: median; p99, ms | 25; 747, with 40,000 tenants | 1.0; 18, with 13,000 tenants. With 40,000, in a busier hour and an earlier form, 30; 1,014 |
| two cores, no TLS, offered 230,000/s | 26; 1,038 | 1.3; 7.0 |
| one tenant under TLS at 150,000/s, through two forwarders: median; p99; µs a request | 1.4; 8.8; 15.0 | 1.1; 5.6; 10.6 |

A saturated core spends about 7 µs on a request, of which 5 are the kernel's. The lock is held for about 1.6 µs, mostly
in cache misses. Each reader now encrypts and sends the replies to its own requests, and any busy reader takes grants.
Four cores were not timed, since six cannot both offer and serve that load. By the lock they should stop near 400,000 a
second.

## Overlap

Three servers with a core each, zones 1 ms apart, 9,000 requests a second: the median fell from 2.71 to 2.32 ms, and p99
from 4.2 to 3.2. The floor is 2.1. The servers' CPU rose from 54 to 94 µs a request, and the store's from 47 to 64, for
there are more rounds. Where servers, members and the relay shared six cores, overlap lost: 3.1 ms against 2.8.

Rounds are at least 0.25 ms apart while one is open, so on loopback they hardly overlap. They stop overlapping behind a
queue, after a loss, and once a round has followed an overdue one.

`spec/rounds.pml` lets values leave once a majority has each accepted some later link, even of different rounds. The
code still waits for one round with a majority as well, because the store's time and the revoked keys are read from such
a round. The two differ only after a loss.

## The pause

Behind a queue, early rounds [pause](../bugs/short-queues.md) so that grants leave room for requests. After a loss the
pause jumped from nothing to 16 ms at a queue of 1 ms. We reason that a busy server then released hundreds of answers at
once, which delayed its next grants and so kept the pause going. A pause frees room only if grants are a large part of
the packets. So it now ends once 24 requests wait, and it rises with the queue in place of jumping. The overloaded ports
of the simulator carry ten requests in 16 ms, and their scenarios pass unchanged. A quiet server behind a queue can
still pause for 16 ms.

## Lanes

A member reads renewals on one socket for each of its cores but one, up to four, and the kernel picks the socket by the
sender. Grants say how many, in a second layout that a server asks for from cluster version 3. A server's share is of
what a majority offers. **The gain is not measured.** Sixty servers fill six cores, and there the old build, the new one
and one with a single lane each gave medians from under 1 to over 2 ms. Twenty servers at 8,000 a second gave 0.53 ms
before and 0.32 after. On paper, busy servers' rounds are 0.4 ms apart among 60, and 1.3 ms among 201. Among 600 they
are 3.8 ms apart, so such a fleet still needs its rounds gathered by a member, which is not built.

**Measured later on 32 cores, lanes lost, and members now use one.** The load was 60 servers, 8,000 clients and 100,000
requests a second under TLS, which with the store keeps over 20 cores busy. Each cell is the median and p99 in ms.

| | two generator threads | five | store's µs a request |
|---|---|---|---|
| bb304fd4 | timed out; 3.9, 9.6; 3.7, 7.8 | 3.8, 13; 2.5, 7.8; 2.5, 8.7 | 55 to 60 |
| four lanes | 9.0, 579; 4.1, 11; 4.1, 12 | 2.5, 11; 2.3, 13; 2.2, 12 | 75 to 84 |
| **one lane** | 1.7, 5.0; 1.6, 4.5; 1.6, 4.3 | 2.5, 12; 1.7, 5.2; 1.5, 4.5 | 54 to 59 |

The host withheld CPU in the first round. With four lanes the generator itself ran 5 ms late at p99, so the added rounds
seem to take the cores that everything else needs. Members on machines of their own may still gain, and that is not
measured. With four lanes, 201 servers at 40,000 a second had medians of 12, 3.1 and 3.3 ms, against 17, 17 and 8.8 for
bb304fd4; with one lane they had 2.7 to 3.9 ms, so lanes gained nothing there either.

## Not built

- **The reader as the core's timer** would save about 4% of the CPU. But routine renewals would then wait for a
  saturated thread's turn on a busy core, and those are what the store judges a server by.
- **Touching a turn's tenants and tickets ahead of their use,** so that their cache misses overlap. They are a tenth of
  the time.
- **Standbys that confirm in the store's place** [lose a promise](roofline.md#floors). An unsafe sketch of them, their
  model, and an unsafe sketch of gathered rounds are in [experiments/rounds](../../experiments/rounds).
