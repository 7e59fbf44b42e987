# What the fixes after 0.2.0 cost

Date: 2027-01-09

Fixes touched the path of a save, of a call through the agent, and of a Java call. So e7d5cee1 and 80b92757 were timed in
turn, three times each, on an otherwise idle machine with 32 cores. **Only Java's cost is beyond the noise:** its
asynchronous calls lost about 45% of their rate, and its blocking ones about 20%. The fixes stay.

| | e7d5cee1 | 80b92757 |
|---|---|---|
| a call, median ms | 0.72, 0.74, 0.84 | 0.71, 0.78, 0.88 |
| the same, p99 | 1.8, 1.7, 6.5 | 1.7, 2.0, 5.2 |
| through an agent, median ms | 1.7, 1.9, 3.1 | 1.9, 2.1, 2.2 |
| the same, p99 | 3.7, 4.5, 12.2 | 5.5, 5.7, 6.3 |
| the agent's CPU for a call, µs | 13.4, 14.1, 14.3 | 13.7, 14.3, 14.3 |
| `tso tenant create`, mean ms | 24, 26, 30 | 25, 28, 28 |
| Java, thousands of blocking calls a second | 75, 68, 49 | 62, 53, 50 |
| Java, thousands of asynchronous calls a second | 95, 91, 59 | 52, 48, 42 |

The host was busy during e7d5cee1's third run. In the other two, the agent's p99 is 1.2 to 1.7 ms lower than it now is,
which may be real. Java's loss was not split between [its monitor and its threads for stages](../bugs/java-completions-held-up.md).

```console
tso bench --raw --secure --members 6 --servers 3 --server-procs 1 --rate 120000 --warmup 3s --duration 3s
tso bench --via local --agents 1 --clients 4 --working-set 4000 --rate 100000 --warmup 2s --duration 3s
go run ./experiments/libraries -libraries java -rounds 1
```

The creations were 100 commands in a row, against `tso dev`.

## With the guard against backward timestamps

The first two commands were timed again in the same way at ed7027f5. By then the agent checked the order of its values,
and every renewal carried a secret and what had been taken. **A call through the agent is now about 0.3 ms slower than in
0.2.0, and its p99 about 1.3 ms.** The first table already shows most of that. Direct calls are no slower, but the
benchmark's own clients skip the guard, so its cost to a Go program is not measured.

| | e7d5cee1 | ed7027f5 |
|---|---|---|
| a call, median ms | 0.74, 0.74, 0.76 | 0.72, 0.72, 0.72 |
| the same, p99 | 1.8, 1.9, 1.8 | 1.6, 1.6, 1.6 |
| through an agent, median ms | 1.7, 1.8, 1.7 | 2.0, 2.3, 2.0 |
| the same, p99 | 4.1, 4.4, 4.2 | 5.6, 6.2, 4.9 |
| the agent's CPU for a call, µs | 13.5, 13.7, 13.5 | 14.3, 14.9, 14.3 |

## Starved servers, before and after the fixes for overload

The case of P285 ran twelve times at each commit, four at once on an otherwise idle machine, at 28,000 calls a second.
**It may have become worse.** The host's speed decided much: all of 38effbfb's late runs were in one batch.

| | 38effbfb | 2e6a1b11 |
|---|---|---|
| runs with a wait of over 10 s | 4 | 5 |
| the longest wait, s: least, median, most | 2.2, 7.2, 15.8 | 7.2, 9.4, 15.8 |
| p99, s: the same | 0.2, 0.9, 3.6 | 1.1, 2.9, 4.7 |

Four of the fixes were then switched off, each alone and all together, in six shorter runs each: the client's longer
patience, a queued standby's wait, the slower repeats of deltas, and the spared grants. The medians of the longest wait
were 7.6 to 11.0 s, against 8.1 s with all on. So none of them stands out from the noise.

## With a voter that needs no disk, and the fixes for overload

The first two commands again, in the same way. These fixes added no cost that shows.

| | e7d5cee1 | 4e4073e6 |
|---|---|---|
| a call, median ms | 0.81, 0.75, 0.73 | 0.73, 0.74, 0.75 |
| the same, p99 | 2.0, 1.8, 1.6 | 1.6, 1.7, 1.6 |
| through an agent, median ms | 2.0, 1.9, 1.9 | 2.0, 2.1, 2.1 |
| the same, p99 | 5.1, 4.4, 4.8 | 4.9, 4.8, 5.3 |

## With the last fixes of 0.3.0

The first two commands again, in the same way, on a host that was busy at times.

| | e7d5cee1 | 061707fe |
|---|---|---|
| a call, median ms | 0.76, 12.7, 1.5 | 3.4, 1.6, 0.73 |
| the same, p99 | 1.9, 330, 10 | 138, 11, 1.7 |
| through an agent, median ms | 1.9, 2.0, 1.8 | 32, 33, 2.2 |
| the same, p99 | 4.7, 7.2, 4.4 | 66, 59, 5.7 |

In its two slow runs the agent needed 17 µs for a call, and direct calls were slow at both commits around them. The busy
host is the likely cause, but that is not proved. So the agent alone was timed ten more times at each commit. No such run
came again. **Its median is 0.5 ms above 0.2.0's,** and 0.05 to 0.3 ms in the three quietest pairs.

| least, median, most | e7d5cee1 | 061707fe |
|---|---|---|
| through an agent, median ms | 1.9, 2.2, 2.4 | 1.9, 2.7, 3.2 |
| the same, p99 | 4.5, 5.7, 6.4 | 4.6, 7.1, 10.0 |
| the agent's CPU for a call, µs | 13.7, 14.1, 14.5 | 13.9, 14.5, 15.6 |
