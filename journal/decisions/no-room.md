# No dismissal while the rest have no room

Date: 2027-01-10

- **Problem.** In a real surge of 130%, the store dismissed a healthy server in most runs.
- **Choice.** While the median queue is over the 20 ms that count as harmless, and for the 3 s that the balancer is given, no busy
  server is dismissed for stalls or weakness. One that falls silent amid such queues gets the longest adaptive lease, 250 ms.
  There is no new constant.
- **Deciding figure.** Runs with a dismissal fell from 10 of 12 to 1 of 16.

---

Six servers had a sixth of a core each, by a quota, under TLS. 2,000 clients offered 83,200 calls a second for 5 s, each through
the library's core. Four such clusters ran at once on 32 quiet cores. Members logged all servers' symptoms every 100 ms.

## The causes

[Cheaper false alarms](cheap-false-alarms.md) were blamed, but the build before them dismissed servers too, in 2 runs of 5. With
three servers and 4,000 clients neither build dismissed any on these quiet cores.

1. **A server under a quota stalls once it is saturated.** Most likely the kernel charges it at each tick, 4 ms here, and the debt
   is a stall of 24 ms. Load is uneven, so some servers stall before the median does, and one calm server satisfied the rule that
   the sick must not outnumber the well.
2. **An overload leaves servers one by one.** The limits follow the median down at once, so the last server with a queue looked
   weak. That is also why `TestStallOfOneBusyServerBringsDownNoOther` failed seed 13: five queues drained from 260 ms to under 20
   in 0.3 s, and the sixth still had 123.
3. **A saturated server was silent for 87 or 207 ms,** which was longer than its lease. What it did meanwhile was not found.

## What each change gains

| rule | runs with a dismissal | that test's failures |
|---|---|---|
| before | 10 of 12, and 5 of 6 | 6 of 96 seeds |
| none is dismissed unless half are well | 1 of 2, in heavier surges | 5 of 48 |
| a reprieve during the queues, which ends when the server is well | 9 of 30 | 1 of 48 |
| the reprieve lasts for 3 s, and silence gets 250 ms | 1 of 12 | 1 of 96 |
| **as it is now:** the queues must have come before the silence | 0 of 4 | not run |

Over those 16 runs the longest wait was 326 to 1,097 ms, with a median of 550, against 393 to 1,116 and 734 before. 96 to 98% of
the calls were answered during the surge, against 93 to 98%. Waits were normal within 1 s in all, against 10 of 12.

In the simulator, the median and worst waits of eight scenarios of sick servers did not change under twelve seeds. A starved
server at 450,000 calls a second cost 53, 64 and 51 ms, against 68, 49 and 52.

A lost zone cost 349 ms in one run of the draft, against 84. A failure can itself cause queues, which must not put off its own
failover. Hence the last row, which then gave 294, 123 and 106 ms on a host that withheld much CPU. The two long runs were not traced.
In four smaller runs every killed server was known by its closed connection, which this rule does not delay.

## Cost

In an overload, a machine that is really sick keeps a part of its groups, and one that dies without closing its connections is
replaced after 250 ms.

## What failed

- **A reprieve when the median rate has risen by a third,** for the first server to saturate. That case was seen in one run of 24,
  and a short series showed no dismissal either with the rule or without it.
- **Taking back two of the client's new rules,** that new calls go freely and not behind a late one. With three servers the longest
  wait stayed at 1.3 to 2.1 s.

## Still open

- The longest wait is over 600 ms in 6 runs of 16.
- With three servers and 4,000 clients it is 1.6 to 2.4 s, and 88 to 93% are answered in time. The build before cheaper false
  alarms had 2.7 to 3.2 s. The long waits begin in the first 1.5 s, while the sockets are full and answers come at half of the
  offered rate, until the clients' gaps have grown.
- The test above still fails seed 9. No second server is dismissed there, but one has a failure counted, as a standby's claim does.
