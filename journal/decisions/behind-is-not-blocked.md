# A process that is behind is not one whose UDP is blocked

Date: 2027-01-10

- **Problem.** Two overloads outlasted their causes: [clients' dials](../bugs/dials-keep-servers-down.md) kept servers down, and
  [copies by TCP](../bugs/copies-keep-members-down.md) kept members down. In both, late datagrams were taken for blocked UDP, and the remedy cost
  more than the load.
- **Choice.** Only the process itself can tell the two apart, so it looks at the oldest datagram in its own sockets. While it is behind,
  it gives clients' handshakes a tenth of its CPU, and is slow to send or heed a notice. A client that still hears datagrams spaces the
  dials that connect and get no answer. No format changes.
- **Deciding figure.** After 10 s of starvation, 0.4.0's median wait stayed at its callers' 15 s in three runs of three. It is now back at 3 to
  6 ms within 8 s, in three of three.

---

## Dials

Nine servers of about an eighth of a core each had 10,000 Go clients under TLS, at 12,000 calls a second, on 32 cores. They were starved from
second 0 to 10, which leaves 110,000 calls waiting. Each cell is one run's median wait in ms, which was 3 to 5 before. A star marks a run in
which the host kept the machine's CPUs waiting for over 10 s in all; that alone changes the outcome.

| build | at second 16 | at 20 | at 24 |
|---|---|---|---|
| 0.4.0 | 15,000\*, 11,701, 10,667 | 15,000\*, 15,000, 15,000 | the same, to the end |
| 1. handshakes yield while a datagram has waited 20 ms | 8,056, 5,285, 6,159; 15,000\*, 15,000\* | 5,722, 26, 158; 15,001\*, 15,000\* | 1,294, 4, 4; 15,000\*, 15,000\* |
| 1, and behind for 1 s after that | 12,154, 14,229\* | 7,982, 15,000\* | 4,633, 15,000\* |
| the same, and a dismissal cuts no share | 15,000\*, 8,258 | 15,000\*, 6,886 | 15,000\*, 3,672 |
| 2. behind for 0.25 s, and the wait comes before the ClientHello is parsed | 9,224\*, 5,440 | 7,051\*, 29 | 2,794\*, 4 |
| 2, and one accept in 4 ms while behind | 2,403, 3,361 | 8, 11 | 5, 6 |
| 2, and clients hold dials for 1, 2 and 4 s, whatever they hear | 471\*, 15 | 3\*, 3 | 3\*, 3 |
| **2, and clients that hear datagrams hold dials for 1, 2 and 3 s** | 40, 648, 109 | 3, 4, 3 | 3, 3, 2 |
| that cluster, with the clients of 0.4.0 | 9,431\*, 1,360, 37 | 6,137\*, 3, 3 | 655\*, 3, 3 |

The longest wait in a second was back under 70 ms by second 24. So the tail takes 14 s, where the aim was 10.

### Wrong guesses

- **A tenth of the time.** It was first counted by the clock. But a server that gets an eighth of a core then gives handshakes nearly all of that.
  It is now counted in the process's CPU time.
- **That the arithmetic is the cost.** With it bounded, accepting connections and parsing their ClientHellos still took 55% of a server, and
  the reader 15%. 30,000 connections were open. A trial with 5,000 clients and four servers had hidden that.
- **That a queue shows at every glance.** Clients slow down behind one, so it is often short. Handshakes kept a fifth of the CPU.
- **That the server alone can do it.** It ends the collapse, but a refused dial still costs it a socket and a goroutine.
- **That idle servers were the cause.** The two or three that are dismissed get few groups back for 30 s. That lengthens the recovery, but to cut
  no share did not end the loop.
- **That a process which was behind stays so for a quarter of a second.** [One that only stalls does not.](../bugs/stalls-kept-newcomers-out.md)

### Left out

- **Slower accepts** help the old clients most. But the kernel's queue is first come, first served, so 4,096 dials would keep members' links
  and liveness probes waiting for 16 s.
- **Refusing at once** was not run. A client of 0.4.0 dials again as soon as it is refused.
- **A rule in the client's core** would have to guess from silence. The shell knows that TCP has connected, so a dead or hidden process
  holds up no dial.

## Copies

Six members of half a core each had 290 servers. Everything was killed for 5 s. "Now" is build 1 above, whose fallback is today's.

| | 0.4.0 | now |
|---|---|---|
| peers that five servers still copied to after 45 s | 3 to 13 each, in every run | none, in every run |
| longest wait once all ran, s | 12, 14, 30 | 9, 9, 7 |
| median wait 35 s after that, ms; it was 1 to 9 before | 563, 761, 70 | 20, 21, 26 |
| the members' cores were busy, % | 100 | 96 to 98 |

So the loop is gone, but these members stay nearly full, and the median is not back within twice what it was. That was not traced.

Among 250 servers, the members were paused for 2 s, on a host that withheld up to 5% of the CPU. 0.4.0 still copied to 6 to 14 peers 22 s later, in
both of its valid runs, and its median had gone from 1 ms to 228 and 1,924. The last build's was 1, 9 and 1 ms then, and had been 3 to 7 just
before the pause. Of 15 servers that were sampled, five copied to one peer at that moment; the cause was not traced.

"No notice at all while behind" was rejected, since a member that stays behind would then never serve a server whose UDP is really blocked.
A silence of 1 s is asked for instead, with late datagrams counted. In the model in `core/fallback`, that ends the loop at 90% of a member's
CPU, with links that get 90% of it and cost three datagrams a message. It does not if they get 95%, cost five, and the socket holds only half a
round. A round that comes both ways is still answered twice, since that now lasts only a second or two.

No model in `spec/` has these rules, since none bears on which values are issued.

## What it costs a calm cluster

Twelve servers of one core, six members and 8,000 clients under TLS, in turn with 0.4.0. This includes
[the members' further processors](../bugs/two-processors.md). No answer was wrong.

| | 0.4.0 | now |
|---|---|---|
| 600,000 a second: median, ms | 1.25, 1.27, 1.16 | 1.18, 1.30, 1.31 |
| p99 | 13.1, 8.9, 8.8 | 8.1, 19.7, 14.2 |
| a server's µs a request | 16.4, 16.4, 16.5 | 16.5, 16.8, 16.5 |
| the store's | 7.1, 7.0, 6.9 | 7.3, 6.5, 7.3 |
| a zone is killed at 400,000: longest wait, ms | 101, 90, 140 | 107, 639, 85 |

The ranges overlap, but the worst runs are the new build's. The 639 ms was in the same run as the p99 of 19.7, and was not traced.

In trouble, blocked UDP is found 0.75 s later by a process that is behind. A client under TLS that reaches members by UDP, and servers only by
TCP, tries four paused processes in 7 s, where it took 4. A new client of a process that is behind may wait seconds for its handshake.

The test of the fixes measured that (VL2). With UDP to all servers blocked, and TCP to ten of twelve silent once connected, calls took 11 s in three
runs of ten, where 0.4.0's took 6.2 s at most. That is listed under B25. To count only servers' datagrams would undo the hold in just the collapse that
it is for, where only the members answer.

## The whole landing, beside 0.4.0

At 6f7fbb72, with [the later change for stalls](../bugs/stalls-kept-newcomers-out.md), in turn with 0.4.0 and in the same shape. No answer was wrong.

| | 0.4.0 | now |
|---|---|---|
| 600,000 a second: median, ms | 1.54, 1.29, 1.19 | 1.26, 1.18, 1.22 |
| p99 | 10.5, 13.6, 8.0 | 7.6, 7.5, 11.9 |
| longest | 31, 62, 25 | 27, 29, 48 |
| a server's µs a request | 15.8, 16.4, 16.7 | 16.6, 16.2, 16.7 |
| the store's | 6.4, 6.9, 7.0 | 7.0, 7.1, 7.1 |
| a zone is killed at 400,000: longest wait, ms | 444, 88, 81 | 100, 85, 80 |

This time the outlier was 0.4.0's, in the run in which the host withheld most CPU. The starved servers recovered in three runs of three: from 16 s
after the starvation's end, no call waited over 99 ms.
