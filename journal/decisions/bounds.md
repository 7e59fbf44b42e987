# The bounds of all tenants' timestamps

Date: 2027-01-08

- **Problem.** Garbage collection needs a timestamp below every later one, and a backup one above every earlier one.
  TiKV's client asks for the first as `GetMinTS`, and was refused.
- **Choice.** Each routine raise says how far the server's groups have skipped. The minimum is the least of those, and the
  maximum is the highest ceiling plus the highest offset. Any member answers after a read.
- **Deciding figure.** With 10 million tenants in 20,000 groups, working them out takes 0.11 ms, at most once for each log
  entry (`go test ./internal/core/catalog -run xx -bench Steps/bounds`, on shared cores). In the simulator the minimum was
  up to 2.0 s behind. The maximum was up to 3.0 s ahead, or 6.0 s after a restart of the store.

---

## The minimum

| option | why not |
|---|---|
| the store's time, less a margin | Values follow a server's reading of the time, which can lag or go back. |
| the lowest floor | An idle group's floor stands still. And a primary may not have heard that its floor has risen. |
| ask every primary | One silent server would stop the call, and each call would cost the fleet. |
| a minimum in every grant | It needs a check on each request's path, and a majority that has applied it. |
| **primaries skip, and say so** | It is up to 2 s old, since a skip is told by the next raise. It adds no log entry. |

Two rules were not obvious, and [the model](../../spec/bounds.pml) needs both. A skip may be told only after an exclusive
round, since a clone has not made it. And a closing ceiling must cover it, or clocks that were set back would take a
successor below it.

## The maximum

The horizon would give it with no pass over the groups, but is 2 s further ahead, and a ceiling can exceed it slightly.

The existing read passes over raises that are saved and not applied, since no earlier question depended on a ceiling. This
one must wait for them. So there are no bounds while the store cannot commit.

## How it travels

A separate gRPC call in the Go client would have needed its own retries, choice of cluster, milestones and revocation
checks. Instead a call for bounds is a call for tenant 0, which never has a route, and so reaches the store as an unknown
tenant's does. Servers and agents forward it as they do any other.

## At size

One run of `tso dev --groups 20000 --tenants 10000000`, with no other load and no TLS, had all its processes on one core.
A caller made 2,000 HTTP calls in a row. A member answered in 0.42 ms at the median and 3.0 ms at p99, and a server in
0.83 and 5.8 ms. The minimum was up to 2.1 s behind, and the maximum up to 3.0 s ahead.

## A store that has gone back

Members that all resume from snapshots agree with each other, so a read finds them current. The outside check got
maxima up to 24 minutes too low, in the 31 ms before a server's mark halted them.

| option | verdict |
|---|---|
| A server raises what it passes on to its mark's limit, plus its view's highest offset. | Built first. A server that forgot its view, or restarted, lost the offset. |
| **It keeps that offset in its file.** | Chosen. The offset is noted from each delta, which also saves a pass over all offsets. It does nothing for a caller that asks a member, as `tso bounds` does, and a server that was down for long has too old a limit. |
| A member waits until servers have renewed since the request. | Renewals carry no mark, a snapshot's sockets may hold old ones, and under a long lease they are a second apart. |
| It waits for every server. | One dead server would delay every call. |
| **It fetches one server's mark, and refuses if its current catalog lacks the entry.** | Chosen too. That costs one round trip, shared by the calls that wait. It asks another server at each tick. |
| It also refuses if no server answers. | There would be no maximum for a backup while the servers are down. So it answers after 0.25 s. |

What is left of R84 no member can know. If no server that remembers is in reach, the members see what they would if the
servers had died at the moment of the snapshots. The one case that is a choice is a server that remembers nothing and
answers first, before another has halted the store.

**Wrong guesses.** The first version asked only registered servers. But a restored member tells each server that it has
forked, so within 40 ms none is registered. The first scenario missed that, because a story does not judge its history
unless it asks to. Two planted bugs that went uncaught showed it.

"Unknown tenant" does not wait for a mark. Callers make those requests in bulk, and the bounds seldom.
