# What the second set of changes since 0.3.0 gains, and what is left

Date: 2027-01-10

- **Problem.** After [the first set](first-gains.md), a killed server and a lost zone still missed their aims.
- **Choice.** [Quicker failovers](failover-timeline.md), [quicker verdicts](acting-sooner.md), [direct rounds](usual-wait.md),
  [cheaper false alarms](cheap-false-alarms.md) and [a quicker restart](quick-restart.md). This entry has their sum, and the leads.
- **Deciding figure.** Beside a starved server the longest wait is 61 ms, against 0.3.0's 1,814, under one generator.

## Figures

The cases are those of the first set. This time the generator of 61dec483 drove both builds, in turn, by `--binary`. The host withheld
up to 2.5% of the CPU. No run had a wrong answer, or dismissed a healthy server.

| case | figure, ms | 0.3.0 | 61dec483 | aim |
|---|---|---|---|---|
| 600,000 a second, no fault | longest wait | 3,854, 2,307, 4,119 | 38, 27, 29 | 40 |
| | p99 | 1,314, 266, 903 | 12.8, 7.6, 7.8 | 8 |
| | median | 20, 4.1, 7.7 | 1.7, 1.1, 1.1 | |
| a starved server | longest wait | 1,548, 1,814, 2,122 | 61, 49, 68 | 100 |
| | p99 | 80, 112, 116 | 6.1, 5.2, 7.0 | |
| a killed server | longest wait | 68, 57, 39 | 56, 44, 62 | 60 |
| a killed zone | longest wait | 1,529, 665, 213 | **347, 343, 332** | 200 |

**A killed server costs what it does in 0.3.0.** All of that gain was the generator's, which had paid one timeout too many.

**A lost zone regressed late, and the cause is not traced.** It now costs either about 95 ms or about 300. We first blamed 31c800ae, which
gives a server [250 ms of silence amid queues](no-room.md). That guess was wrong.

| build | longest wait, ms; runs with much withheld CPU are left out |
|---|---|
| 8e8bcede | 92, 100, 108 |
| 35fb1064, with cheaper false alarms | 121, 137, 97, 93 |
| 745b0402, with blanket raises | 109, 97, 93, 86 |
| 61dec483 | 299, 103, 284, 97, 91, 295 |
| the same, with the detector of 98483aaa | 83, 377, 291, 297, 284, 377 |

So it came after 745b0402. The likeliest commit is a4de0a29, whose `sparesSuccessor` holds retries back just after a failover, or the
later change to its `skipOustedStandby`. Neither has been tried without. The runs left out, in which the host withheld 15 to 30% of the
CPU, had waits of up to 5 s, and one a needless failover.

## CI

The first whole run, of c8d85d9d, had [two causes of failure](../bugs/skipped-standby.md), and a unit test that was given a seed.

The second, of 61dec483, failed eleven tests of real processes. All ended between its 632nd and 709th second, and in most a store had no
leader for 10 s or more. From the 590th to the 700th second, 2.4 jobs ended in every 10 s, against 15 before. The host withheld 2,500
core-seconds up to then, and nearly none in the rest of the run. So the machine most likely stood still; the tests were not traced one by one.

A third run, of the same code, was stopped after a quarter of an hour. The host withheld two thirds of the CPU in its first six minutes,
and over a third afterwards. Eight jobs had failed, two of them at their limit of ten minutes. Each had passed in the second run.

## Leads

- The lost zone, above. It comes first.
- Three marks of P286 were taken off after a few seeds, and are back: under 48 seeds those scenarios fail 7, 3 and 3 times. Run that many
  before a mark goes. `TestServerThatDiesUnderASickLeaderCostsLittle` fails one seed of 48, and `TestStallOfOneBusyServerBringsDownNoOther`
  one of 96. Neither is marked, so any change of a core can move them into CI's four seeds.
- Quiet clients keep the timeouts that they learned while connecting, so the target's shape loses a server in 204 to 365 ms.
  `experiments/quiet-rounds.patch` halves that, and fails a scenario.
- Thresholds grew again: nine durations came, and three went. The detector's rules on loss and flapping proved to be needed.
- Four cores give 3.0 times one, which is untraced. At 2% of the load, each request pays for a round of its own.
- [Cells](cells.md) have a model and no code. The agent's `snapshot` and `--manage` must learn of them.
- New tests that were not seen to fail include those of the libraries' new calls, of `tso events` for a throttled tenant, of the
  kernel's counts in the status, and the outside check's episodes of sickness.
- The comments of the switches that are off by default have not been audited.
