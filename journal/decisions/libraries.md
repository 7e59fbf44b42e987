# Libraries for C, C++, Rust and Java

Date: 2027-01-08

- **Problem.** A database in another language wrote HTTP by hand, got a third of the Go client's rate or less, and could
  take a stale answer by using a connection again after a timeout.
- **Choice.** Three small libraries of one design, for [the agent's frames](../../docs/agent-protocol.md): one
  connection, one thread that never blocks but in `poll`, IDs that only rise, and calls that gather while woken callers
  have yet to run.
- **Deciding figure.** With 64 blocking callers they reach 85 to 95% of the Go client's rate in the same run. The aim
  was 70%.

---

## Measured

[experiments/libraries](../../experiments/libraries), with the cluster, the agent and the callers all on two cores of a
busy machine. There are 20 tenants and no TLS. Each figure is the median of the rounds' shares of the Go client's rate,
which was 77,000 a second with 64 callers and 3,500 with one. Single rounds were far apart: Java's blocking callers had
60 to 101%. The rows with one caller are of an earlier build. With 64, that build gave the Go client 59,000, and
blocking callers 113 to 126% of that.

| | C | Rust | Java |
|---|---|---|---|
| 64 callers, blocking | 95% | 85% | 86% |
| 64 callers, asynchronous | 199% | 90% | 141% |
| 1 caller, blocking | 83% | 91% | 77% |
| 1 caller, asynchronous | 103% | 96% | 67% |

A share above 100% does not make a library cheaper than Go. Where all share two cores, the cluster's work for each
request counts most, and a library that sends 64 calls together causes fewer requests. C's callbacks begin their next
calls on the client's own thread, so their batch never breaks up.

## Who writes a call

Shares of Go's rate with 64 blocking callers, in short rounds. Each pair is from one run.

| design | C | Rust | Java |
|---|---|---|---|
| A. A caller writes whenever the thread sleeps ([patch](../../experiments/libraries/no-gathering.patch)) | 84% | 85% | 70% |
| B. It holds back while woken callers have yet to run ([patch](../../experiments/libraries/only-callers-gather.patch)) | 88% | 94% | 71% |
| A again | 78% | 67% | 66% |
| C. The thread holds back too. **Chosen.** | 92% | 92% | 75% |

B was expected to be enough, and did not change the agent's CPU for a call. Woken callers preempt the thread, which then
wrote the few calls that had gathered, and a batch that has split never joins again. C cut the agent's CPU from about
7 µs a call to 4.5. It adds no wait for a lone caller, and 1 ms at most if a woken thread is slow to run.

Holding calls back until an earlier one is answered, as in Nagle's algorithm, was not built. One stalled tenant would
then cost every other a timer.

## Other choices

- **A written call fails when its connection ends.** Sending it again would be safe, but retries belong to the agent
  and to the caller, who needs a loop for `throttled` anyway.
- **A connection counts only from its welcome.** At first every written call failed with its connection. The test that
  kills the agent then failed once. The likely cause is that a killed process's connections close before its socket
  does, so that an immediate retry reaches the dying agent. Such calls now wait for the next connection, and a mock
  acts that out.
- **A child process gets an error.** Mending a client after a fork needs `pthread_atfork`, a list of all clients, and a
  rule for callbacks that would run twice. Comparing `getpid` needs none of them. Without the check a child would write
  its parent's next ID on the parent's connection, and the parent could take that answer.
- **A client keeps to its first cluster,** as the Go client does. Otherwise an agent that was restarted with another
  `--store` would send timestamps back unnoticed.
- **The agent is told to give up 10 ms early.** With equal timeouts the library's own fires first, and the agent's
  reason is lost. The call still ends at its deadline.
- **Java completes futures in a pool.** A stage that joined another call would otherwise stop the only thread that
  could end it. That is the extra switch of threads in Java's lone asynchronous call.
- **Rust declares `poll` itself,** which is its only unsafe code. The standard library cannot write without blocking
  while another thread blocks in a read, nor connect without blocking.

## Java's threads for stages

Added on 2027-01-10. [Fixes](cost-of-fixes.md) had cost Java's asynchronous calls 45% of their rate. Each call that ended
woke a thread of its own, up to one for each core, and those then queued for the connection's monitor. Now one is woken at
a time. It wakes the next before it runs a stage, if calls are still queued, so a stage that blocks holds up no other.

| 64 callers on 32 cores, thousands a second; two runs, in turn | 0.2.0 | now |
|---|---|---|
| asynchronous | 84, 94 | 100, 100 |
| blocking, which did not change | 66, 69 | 63, 63 |
| the Go client | 83, 87 | 92, 87 |

The build between them was not timed again. It had given 42 to 52 thousand asynchronous calls, where 0.2.0 gave 59 to 95.
