# Three needless wake-ups, and why a full server stays dear

Date: 2027-01-10. It follows [request-cost.md](request-cost.md) and [release-figures.md](release-figures.md).

- **Problem.** At 900,000 requests a second, twelve servers spent 1.55 times an echo's CPU, against an aim of 1.3. The store
  spent a quarter more than at bdc97298, and one Go client was a tenth slower than in 0.3.0.
- **Choice.** A starting member keeps its source port. A packet that leaves a polled socket wakes no thread. Callers that
  are woken together share events, and do not spin. Rounds, and the confirmation of every answer, are unchanged.
- **Deciding figure.** One client makes 608,000 calls a second, from 530,000, where 0.3.0 makes 582,000. The store spends
  2.5 to 2.7 µs on a request, from 2.9 to 3.1. **A server's aim is missed:** no variant took more than 5% off its CPU.

---

Figures of twelve servers are from VMs of 32 AMD cores, under `tso bench --raw --secure --members 6 --server-procs 1
--clients 8000 --servers 12 --raw-threads 14`. [A patch](../../experiments/needless-wake-ups) has variants take turns within one
run, every 0.3 s, so only figures of one run compare. Profiles are from five cores of a VM whose other cores were busy.

## The store

**Two wrong guesses.** [Full rounds that overlap](all-gatherers.md) cost nothing: without them the store took 2.98 cores
against 2.93, and 2.78 against 2.78. Nor did a profile show anything of the members' further processors.

It did show `sendto` and Go's poller, which bdc97298 lacks. Since 22e1b305, members had sent their grants
[from spare ports](../bugs/starting-member-moved-its-ports.md), by mistake. Go's poller watches every socket for room to
write, so each such grant woke a thread, which found nothing to do.

| twelve servers at 8,000 a second on five cores, one run each | bdc97298 | before | both changes |
|---|---|---|---|
| the store's µs a request | 225 | 250 | 226 |
| Go's search for work, % of the store's profile | 7.7 | 17.9 | 8.2 |

At 900,000 a second the members' threads were scheduled 44,000 to 54,000 times a second before, and 30,000 after, on different hosts.
On loopback the first change leaves the second no work in a member. The second is for flows that have really moved, as a
starved server's do.

The members' lock is not in these profiles. [Its passes over transfers and reads](members-steps.md) were ended before.

## A shield for polled sockets

The socket sits in an epoll instance of its own, which waits only for packets, and Go's poller watches that instance.
[This was dropped once](client-shell.md), when a lone caller showed no gain. It now gained in six pairs of six:

| the Go clients' µs a call | before | after |
|---|---|---|
| 500 clients, 20,000 calls a second | 82, 77, 86 | 72, 74, 85 |
| 2 clients, 2,000 a second | 194, 198, 196 | 170, 141, 184 |

It takes a second descriptor. A generator of 10,000 clients would pass a limit of 20,000 files, so only 256 sockets of a process
have a shield. The first row had one on every socket.

## One busy client

Since 2a9c4903 whoever waits for the client's lock spins, which was meant for the agent's reader. A caller that slept had let
other callers run, and their calls had shared its event. With spinning there was an event for every 2.3 calls, though a
request left only for every 230. A call spent 0.55 to 0.7 ms of its 0.8 to 1.3 between its reply and its caller's running.

Thousands of calls a second, on 32 cores, in runs of 1 s:

| | 1,000 callers of one tenant | 4,000 callers of 100 |
|---|---|---|
| 0.3.0 | 568, 599, 583 | 661, 589, 598 |
| before | 561, 504, 516 | 576, 524, 546 |
| **callers sleep for the lock** | 568, 566, 541 | 591, 535, 592 |
| a goroutine runs events for as long as calls come | 557, 563, 525 | 532, 596, 587 |
| a caller that finds the lock held waits 10 µs; 30 µs | 543, 515, 481; 523, 516, 456 | 560, 595, 626; 558, 549, 637 |

Sleeping won back about half. It cost an agent up to 14%, so calls that no goroutine waits for still spin. For the rest, one in 16 of the
callers that a reply wakes is a *taker*: the others leave their next calls to it. A new call can thus wait for one woken
goroutine to be run, or for the next reply, but only in a client that has just had 16 calls answered in one datagram.

**A first form lost.** Each taker went for the lock, whoever else was waiting there. On a slower host that gave 421 to 458 against 385 to 423
for one tenant, but 357 to 375 against 419 to 530 for a hundred. A taker now leaves the calls to an event that is about to begin.

The finished form, with the shield, on a quiet host:

| | 1,000 callers of one tenant | their µs a call | 4,000 callers of 100 |
|---|---|---|---|
| 0.3.0 | 587, 577, 574, 605 | 4.3, 4.0, 4.2, 4.0 | 557, 522, 611, 594 |
| before | 493, 554, 523, 537 | 5.1, 4.7, 5.0, 4.8 | 616, 557, 556, 563 |
| **after** | 608, 608, 621, 600 | 3.5, 3.6, 3.6, 3.7 | 594, 604, 601, 578 |

## A server

The roofline, from profiles of one server at 75,000 requests a second, where an echo took 7.5 µs:

| µs a request | rounds as they are | a round every 0.8 ms |
|---|---|---|
| kernel: requests and replies | about 7 | about 7 |
| kernel: rounds, mostly the waking of six members | 2.6 | 1.1 |
| our code, of which ciphers and prefetches are a third | 2.9 | 2.2 |
| **all** | **12.5** | **10.3** |

The aim is 9.8. On loopback the sender also runs the receiver's half of the kernel, which no change of ours can shorten. No function
of ours has 1%, but the prefetches. So the aim leaves under 1 µs for rounds, even on a core that nothing disturbs.

Among twelve servers there are only about 1,200 rounds a second each, and fewer gained little. Each cell has the median wait and p99
in ms, and then the cores of the servers and of the store. The first table is from before the store's changes.

| | 900,000 a second | the same, another run | 600,000 |
|---|---|---|---|
| **as it is** | 2.36, 17.3; 10.6, 2.9 | 3.58, 16.4; 11.0, 2.8 | 1.33, 7.9; 9.7, 4.4 |
| rounds at least 0.5 ms apart | 2.21, 13.5; 10.8, 2.7 | 3.36, 18.0; 11.0, 2.6 | 1.31, 7.7; 9.4, 3.9 |
| 0.75 ms | 2.39, 12.8; 10.6, 2.5 | 3.61, 19.9; 10.8, 2.4 | 1.46, 6.9; 9.0, 3.6 |
| 1 ms | 2.47, 10.1; 10.4, 2.4 | 3.32, 16.3; 10.7, 2.4 | |
| 1.5 ms | | 3.99, 18.1; 10.5, 2.2 | |
| five members are asked, in turns | 2.54, 14.4; 10.8, 2.9 | | 1.33, 7.2; 9.6, 4.2 |
| a member sleeps 50 µs after each read | 1.99, 13.5; 11.7, 3.4 | | 1.53, 7.6; 9.9, 4.4 |
| no grant wakes a server for 0.25 ms after its turn | 2.50, 10.9; 10.5, 2.7 | | 1.45, 6.1; 8.9, 3.8 |
| a reader rests for 40% of the time that it worked | 2.49, 13.5; 11.0, 2.8 | | 1.32, 5.4; 9.8, 4.2 |

A fixed gap would double the median where wake-ups are cheap: one server's rose from 0.36 ms to 0.72 under a gap of 0.6. So we
also tried a gap that follows the rounds' queue, after a round for twelve requests or more:

| | 900,000 a second | another run | 600,000 |
|---|---|---|---|
| **as it is** | 4.72, 26; 11.1, 2.1 | 8.44, 215; 10.8, 2.0 | 1.20, 6.9; 10.2, 3.2 |
| the queue, up to 1 ms | 4.58, 25; 11.0, 2.1 | 6.08, 181; 10.7, 1.9 | 1.23, 9.4; 10.1, 3.2 |
| twice the queue, up to 1.5 ms | 5.58, 27; 11.0, 1.9 | 5.36, 109; 10.8, 1.8 | 1.25, 6.5; 9.7, 3.0 |
| four times | 5.66, 19; 11.3, 1.8 | 5.40, 75; 10.7, 1.7 | 1.52, 8.6; 8.9, 2.6 |

The third row is the best of all: at 600,000 it saves a quarter of the rounds' datagrams, and 5% of the servers' CPU. It was left out.
It adds a rule with three numbers, does nothing for full servers, and would not act on many machines, whose rounds are further apart.

## What stands in the way

At 900,000 a second the servers take 10.4 to 11.3 of their 12 cores under every variant, and the generator 13 to 14 of its 14. So the
ratio mostly measures that they are full. With a round every 1.5 ms a request still costs 11.7 µs, which is 1.4 times the echo's 8.3. The aim
needs a cheaper request as well as fewer rounds, and the kernel has three quarters of a request.

The echo also runs on an emptier machine, without a store, and under a generator that encrypts nothing. A run with eight
spinning processes beside the echo was to show how much that matters, but its host withheld a fifth of the CPU.

## Whole runs

These are at 900,000 a second, in turn, with only this entry's changes between them. The host withheld 4% of the CPU around the first.

| | before | after |
|---|---|---|
| the store's µs a request | 3.09, 2.89 | 2.51, 2.71 |
| a server's | 12.96, 12.30 | 12.17, 12.27 |
| p99; the longest wait, ms | 706, 18; 1,886, 50 | 19, 12; 51, 39 |

The last run's echo took 8.58 µs, which makes a ratio of 1.43. That is a slower echo, and no cheaper server: others took 8.0 to 8.3.

Other cases ran once each, on a host that withheld from 0.4 to 18% of the CPU. That decided their waits, which therefore show nothing either way.

| before; after | the host withheld, % | longest wait, ms | the store's µs a request |
|---|---|---|---|
| 600,000 a second | 2.6; 0.4 | 309; 22 | 6.9; 5.5 |
| a server is killed | 10; 8 | 42; 96 | 10.0; 7.4 |
| a server is starved | 18; 5 | 176; 65 | 7.0; 7.3 |
| a zone is killed | 10; 8 | the run was cut off; 1,554 | |
