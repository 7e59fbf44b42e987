# NextAbove, Recent and Validate are made of Next

2027-01-10. **Problem:** a trial under Badger lacked three calls that snapshot isolation needs, and nothing said that a
reader must wait for commits in flight. Without that wait the trial lost 425, 464 and 484 updates in 8 s, with no fault.
**Choice:** all three live in the Go client, on top of `Next` and the high-water marks, and the agent passes calls to
them. **Figure:** no server, datagram or stored format changes, and a plain `Next` gains no lock, allocation or reading
of a clock.

## What `Next` pays

A mark also keeps when its call entered the core. The client had read that time already. A mark grows from 16 to 24
bytes, which is at most 4 MB more in all, before the map's own slack. A read and a write of a mark were timed on a busy
machine, and three alternate runs showed only noise: 54, 66 and 84 ns before and 51, 117 and 85 ns after for one tenant;
105, 354 and 601 ns before and 98, 395 and 326 ns after for 100,000. Whole calls were not timed.

A cache that only `Recent` fills would cost `Next` nothing at all. But it would ask while the client was busy with the
same tenant, and would miss the client's own commits.

## Choices in each call

| question | choice | the other way |
|---|---|---|
| How far ahead is a value? | By the tenant's own next timestamp. | The wall clock is wrong by an advance, a lead or a step. It would save one round trip of a call that fails. |
| No deadline | A minute's reach. | A time in nanoseconds, given by mistake, would wait for 160 years. |
| A range above a value | HTTP calls `NextAbove` and then `Reserve`. Others do that themselves. | Polling with the count would charge a limited tenant for a range at each try. |
| Close a small gap by taking values | No. | It is an advance by another name, and 20 ms is 5 million values. |
| When does an age begin? | Before the request, by `CLOCK_BOOTTIME`, less 4%. | From the reply, a value that spent a failover in flight would pass for new. Go's own clock stops in sleep. |
| How long does `Validate` believe a mark? | 7 s, as a revocation check lasts, and not past a revocation. | An idle client hears of no revocation, so a thief's huge value would validate anything for good. |
| Is `ahead` retryable? | No. | A loop that retries would spin on a value in the year 2187. |
| Readiness | These calls never make an agent ready. | `Recent` succeeds from memory in an outage. |

`Recent`'s age is the one promise that depends on a clock. A virtual machine whose clock stands still while it is paused
understates it. To compare with the wall clock too would catch only a guest that is stepped at once, and was not built.
The value is safe to read at even then.

## Older agents

A field in `ReserveRequest`, or in a frame's spare bytes, was the smaller change, but gRPC ignores unknown fields. So
the calls are a new service and new kinds of frame. Against a real agent of 0.3.0, all three libraries gave
`unsupported`, and the two new HTTP paths 404. That agent does ignore `?above=`, and answers 200. Nothing can change
that, so the manual tells HTTP callers to compare `first` with their value. An answer that passes is right whoever gave
it.

A frame has only seven spare bytes. The new kinds have no count, so their timeout moves there and frees eight.

## A wrong guess

The first fault test used groups that start an hour ahead, as most tests do, and `NextAbove` of 20 ms more failed after
10 s. A group that is ahead stands still until real time arrives, so the distance to a value is only a lower bound on
the wait. That is also so for about 6 s after `tso init`. Pauses therefore double up to 100 ms, where a pause of the
distance alone would ask a thousand times a second. The fault test advances its tenant instead.

## The checker, and the example

`history.CheckSnapshots` judged about 13,000 calls by four protocols through a kill, a pause, a move, a merge and
advances. It caught each of three bugs that were put in: `>=` in `NextAbove`, a second of slack in `Validate`, and twice
the age in `Recent`. The simulator runs the core, which has none of this, so no model changed.

The trial's program became part of `examples/bank`, and not a second example on Badger. The bank took its latches by key
in place of one lock, and its blackout. With the reader's wait removed, the audit failed before the first fault.
