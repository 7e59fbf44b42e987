# The usual wait is made of wake-ups

Date: 2027-01-10. It supersedes the gathering of busy servers' rounds in [request-cost.md](request-cost.md).

- **Problem.** Twelve servers at 600,000 requests a second had a median wait of 1.8 ms, and so had 60 servers at 100,000.
  Two of an echo's round trips take 0.35.
- **Choice.** Wake fewer threads in a row. A fleet of under 16 never gathers its rounds, and one thread of a server reads
  clients, grants and forwarded requests. That removes two thresholds, and adds none.
- **Deciding figure.** Among twelve servers the median fell from 1.83 ms to 1.17, for a sixth more CPU in the servers.
  **Among 60 no design came near the aims** of 0.9 ms and a p99 of 3.

---

The figures are from VMs of 32 AMD cores, under `tso bench --raw --secure --members 6 --server-procs 1 --clients 8000`, with
14 threads for twelve servers and 6 for sixty. Their hosts withheld up to 45% of the CPU, and a different part in each run.
So [a patch](../../experiments/usual-wait) has every process change variants together, every 0.4 s of one run. A figure
is the median of a variant's 5 to 8 turns, which makes its p99 lower than a whole run's. Only figures of one run compare.

## Where the time went

Threads spent about as long waiting for a core as running, though a quarter to a third of the cores were idle. A trace of
the kernel's scheduler, at 600,000 a second on a quiet host, shows why:

| a thread was woken onto | a server's: wake-ups | median; p99, µs | a member's: wake-ups | median; p99, µs |
|---|---|---|---|---|
| an idle core | 6,873 | 16; 256 | 6,391 | 13; 260 |
| a busy core, while others were idle | 3,011 | 30; 2,025 | 8,731 | 22; 1,226 |
| the sender's own core, while others were idle | 1,178 | 86; 2,704 | 2,026 | 7; 898 |
| a busy core, with at most one idle | 13 | | 23 | |

We believe that the guest passes over idle cores which its host has put to sleep. So each wake-up in a row is a chance of
losing 2 ms, and that is the tail. A gathered round has four, two of them at one member. A direct round has two, and needs only
the quickest four members of six. On six Intel cores, where a wake-up onto an idle core took 1 µs, sixteen gathering servers
with the same load each had a median of 0.33 ms and a p99 of 0.9, in a quiet minute.

## Twelve servers

Each row adds to the one before. The host withheld about 9, 0.5 and 1% of the CPU in the three runs.

| thousands a second | 450: median, ms | servers' cores | 600: median | p99 | cores | 800: median | p99 | cores |
|---|---|---|---|---|---|---|---|---|
| before | 2.40 | 8.2 | 1.83 | 7.0 | 9.1 | 3.39 | 14.4 | 10.9 |
| the first reader takes forwarded requests | 2.17 | 7.8 | 1.61 | 7.5 | 8.6 | 2.65 | 14.7 | 9.9 |
| **and rounds are direct** | 1.72 | 9.4 | 1.17 | 7.6 | 10.6 | 2.32 | 11.8 | 10.9 |
| and each server is pinned to a core, which is no change of the product | | | 0.90 | 5.3 | 11.2 | 1.66 | 12.7 | 11.4 |

**Gathering had raised the median,** as [we suspected](first-gains.md): on a quiet host at 450,000 it was 1.57 ms with, and
1.12 without. Direct rounds take only CPU that is spare. A saturated core begins one every 2 ms, and spent 4.6 to 5.2 µs on an
answer, against 4.7 to 5.3 with a gatherer. Where wake-ups are cheap the trade is poorer: on the Intel cores, three servers at
30,000 a second each gained 0.03 ms, for 1.3 cores against 0.9, while their store saved 0.5.

**One reader** did not help the forwarded calls themselves, which are a tenth of all: their median was 3.3 ms before, 3.7 with
it, and 2.7 with direct rounds too. It helped all others, since the second thread had competed with theirs.

With both changes, at 600,000 a second, these gained nothing worth their price:

| | median, ms | p99 | servers' cores |
|---|---|---|---|
| both changes | 1.17 | 7.6 | 10.6 |
| no rest; a rest of 0.3 ms | 1.15; 1.14 | 8.4; 7.2 | 9.9; 10.1 |
| half the share of renewals | 1.27 | 7.0 | 9.9 |
| rounds overlap even behind a queue | 1.20 | 7.2 | 10.4 |
| servers spin, and never sleep | 1.19 | 6.5 | 11.6 |
| members ask the scheduler for slices of 0.1 ms, so as to preempt others | 1.26 | 8.1 | 9.9 |

## Sixty servers

The host withheld about 6% of the CPU. Servers took 10 to 11 cores, except where rounds were direct.

| | median, ms | p99 | store's cores |
|---|---|---|---|
| **as it is** | 1.74 | 4.5 | 8.2 |
| direct rounds; and with 2.5 times the share | 1.78; 2.18 | 6.8; 10.6 | 7.9; 8.2 |
| three gatherers; six | 1.58; 1.62 | 4.3; 4.4 | 9.1; 9.3 |
| three gatherers, and one lane in each member | 1.50 | 5.3 | 6.7 |
| no rest | 1.58 | 4.3 | 7.5 |
| three times the share of offers, and 0.1 ms between them | 1.56 | 3.9 | 7.7 |
| bundles half as often | 1.66 | 4.0 | 7.2 |
| a late gatherer is kept | 1.74 | 4.2 | 6.8 |
| four servers are pinned to each core | 1.53 | 4.9 | 7.9 |

In a noisier run, exact timers, short slices, and lanes that spin for 0.2 ms gained nothing that stood out.

## Other shapes of a round

These are sketches, with no model, and none was kept. The host withheld about 2% of the CPU among sixty servers, and next to
none among twelve, whose rounds were direct.

| | sixty: median, ms | p99 | servers' and store's cores | twelve at 600,000: median | p99 | cores |
|---|---|---|---|---|---|---|
| **as it is** | 1.70 | 5.8 | 11.7, 9.2 | 1.08 | 6.9 | 10.1, 3.2 |
| each member answers a bundle's servers itself | 3.11 | 12.1 | 13.0, 9.5 | | | |
| the same, with only four members asked | 2.32 | 7.6 | 12.6, 9.1 | | | |
| a fixed four members are asked | 1.81 | 4.9 | 11.9, 8.2 | 1.91 | 10.3 | 8.5, 2.5 |
| a fixed five | 1.94 | 6.4 | 12.7, 9.1 | 1.19 | 6.5 | 9.4, 2.9 |
| lanes double only after four full reads in a row | 1.81 | 6.2 | 12.1, 8.7 | | | |
| three gatherers; and with those lanes | 1.80; 1.56 | 5.9; 5.1 | 11.6, 9.5; 11.9, 8.5 | | | |
| three times the share of offers, and 0.1 ms between them | 1.70 | 4.6 | 11.8, 8.7 | | | |

Direct answers save one wake-up in a row, but send each server six datagrams for one. The tenth that more gatherers or more
offers had gained in the median did not repeat. Three gatherers with fewer lanes gained about that in both runs, and are a lead.

## The generator

At 900,000 a second its 14 threads were saturated, and sent up to 1.9 s late. It now prefetches the clients of a batch of calls
or replies. A saturated thread then offered 143,000 and 152,000 a second, against 125,000 and 130,000. It sends the same
datagrams, and dates no reply earlier. To share its counters less often gained nothing clear.

## Where it stands

These are whole runs of commit db42718a on a quiet host. It also has other changes than these, and
[the earlier figures](first-gains.md) are from another host. No run had a wrong answer or a failover.

| | median, ms | p99 | longest | server's µs a request | aim |
|---|---|---|---|---|---|
| twelve servers, 600,000 a second | 1.07, 0.96, 1.13 | 8.4, 5.5, 7.9 | 31, 26, 28 | 16.4, 16.6, 16.8 | p99 8, longest 40: just met, by the median run |
| 900,000 | 2.5, 1.6, 2.0 | 20.5, 11.0, 14.5 | 210, 32, 44 | 12.5, 12.3, 12.2 | p99 15: the same |
| 1,050,000, from 16 threads | 37 | 329 | 1,634 | 11.2 | |
| 1,200,000, from 17 | 49 | 1,300 | 3,304 | 9.7 | missed |
| sixty servers, 100,000 | 1.27, 1.26, 1.24 | 4.1, 6.2, 5.6 | 32, 57, 34 | 105, 110, 108 | 0.9 and 3: missed |

The two highest rates were answered in full, but from a standing queue. Servers and generator were both saturated, and the
generator sent 0.2 s late at p99. So one machine shows 900,000 with short waits, and cannot show much more. Nothing here changed
the sixty servers' rounds, so their lower median is most likely the host's doing.

**A saturated server misses both its aims.** `experiments/saturate` had been shed as a flood. Each of its threads now has 256
sockets, which send eight requests at a time, and it lost none.

| cores | thousands a second | the echo's | µs an answer | the echo's | ratio of the medians; the aim is 1.3 |
|---|---|---|---|---|---|
| 1 | 156, 142, 165 | 229, 204, 212 | 6.4, 7.0, 6.0 | 4.4, 4.9, 4.7 | 1.36 |
| 4 | 452, 476, 471 | 693, 766, 783 | 8.1, 7.6, 7.7 | 5.5, 5.0, 4.9 | 1.55 |

Four cores serve 3.0 times what one does, against an aim of 3.3 and the echo's 3.6. That gap was not traced. On a busy Intel
machine one core took 1.3 to 1.7 times the echo. Its profile is flat: the kernel has 68%, AES-GCM 7%, prefetches 5%, and no other
function of ours over 1.3%. A change of the view still voids every standing.
