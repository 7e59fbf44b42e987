# Why a tenant was slow, days later

Date: 2027-01-10

- **Problem.** One tenant was made slow in four ways: its primary was paused, it went over its limit, half of its
  packets were lost, and the store stalled. Only the first left a record that named it. The agent logged nothing, events
  had no `--since`, and 1,060 creations pushed every other command out of the history.
- **Choice.** Servers report spells of trouble with their load. The leader adds them to a raise of ceilings, and the
  catalog keeps them by cause. A full list joins records, and drops none of the last 72 hours. Clients log slow calls.
- **Deciding figure.** All four now leave a record with the tenant and the cause, and the log gains no entry.

## What each part gains

Six members and three servers ran under TLS, with a caller through an agent every 20 ms. The table is of the first
of two runs. The second gave the same four records.

| fault | longest wait | `tso events --tenant 42` | the agent's log |
|---|---|---|---|
| primary paused for 2 s | under 40 ms | `failover`, as before | nothing; no call was slow |
| over its limit for 6 s | 198 ms | `throttled` for 6 s | 6 lines, with the limit as the reason |
| half of the packets lost for 6 s | 643 ms | `network` for 5.1 s, with the server | 3 lines: the server did not answer |
| three members paused for 0.7 s | 707 ms | `stall` for 745 ms | 1 line: the primary holds no lease |

- **The flag *late*** gives the third row. A server cannot see a request that was lost, so the client says that the call
  has waited for 100 ms. Counting the flag *repeat* was considered, and not built: any delay of a few milliseconds
  causes a repeat, and a quiet tenant's wait of 600 ms may bring only one to the server.
- **Records without counts** can be joined twice with no harm. So every member keeps what its catalog lacks, and a
  stall that ends with a new leader is still saved. The price is that a record cannot say how many calls waited.
- **Riding on a raise** costs no entry and no sync. At most one entry in 5 s carries records, one for each of 8 causes,
  of under 2 KB each with addresses of usual length. That does not depend on the fleet's size. In the simulator, 294
  throttled tenants added no entry in 20 s. Putting the records in each server's own raise would have been simpler, but
  its bytes would grow with the fleet, just when all of it is overloaded.
- **Joining the closest pair** makes a flood blur itself. After a day in which 128 other tenants were throttled every
  20 s, one tenant's earlier record was unchanged, and none of the flood's covered over 15 minutes. Dropping the oldest
  lost that record.
- **Creations and deletions** give way first once they hold half of the commands or moves. The alternative was a kind
  of their own, which the history's layout cannot gain, and which would have changed `--kind command`.

## Cost

Builds from before and after ran alternately on four cores of a busy machine.

| benchmark | before | after |
|---|---|---|
| `BenchmarkQuickCall` with a logger, ns a call, 5 runs | 1,820 to 2,080 | 1,862 to 2,094 |
| the same without one | 1,897 to 2,003 | 1,868 to 2,042 |
| allocations in either | 2 | 2 |
| the server's `BenchmarkAskBesideLimits/no_limits`, ns, 5 runs | 2,784 to 3,430 | 3,086 to 6,542 |
| the same, 10 runs later | 3,513 to 7,857 | 3,535 to 6,262 |

The server's figures are too noisy to show a few percent. A quick request gains three comparisons there, and a quick
call two in the client. A member takes 20 µs for the largest record, and a server in trouble sends a few a second.

## What went wrong

The first run also recorded the stall as `network`, for 1 ms. Clients repeat their requests whatever holds them up, and
one was flagged late before the lease had been gone for 100 ms. A server that expects no round now blames the store.

Streams at first dropped the flag, which was missing from their messages. The test that converts every field found that.

## Limits

- A client that reaches no server, or gives up within 100 ms, leaves no record in the cluster.
- A load report that is lost on its way to the leader leaves a gap of a second, and so does the last one of a server
  that dies.
- A record lists 64 tenants. Beyond that it is shown to every tenant, with a warning that it may not concern that one.
- Failovers name groups. A tenant's earlier groups are found from its moves, which misses merges, moves of over 128
  tenants, and moves that have left the history.
- The cluster may blame the store for a server whose own link to the store is slow. The record names the servers, so one
  server alone points to that link.
