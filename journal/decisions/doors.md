# The public API, and how its clients find their way

Date: 2027-01-04

- **Problem.** HTTP, gRPC and operators' clients must find the right process, although any process may be paused or
  hidden from them.
- **Choice.** An operator's client asks all store members at once, and takes the first definite answer. A process that
  does not serve a tenant redirects the caller.
- **Deciding figure.** None; reasoned.
- **Superseded in part.** Servers now [forward these calls](any-server.md) and do not redirect them. A redirect no
  longer carries a route or lists standbys, and the exception for clients that follow only `Location` is gone.

---

Everything here was reasoned, not measured against its alternatives.

**Finding the store's leader.** A paused member accepts connections and says nothing, and a leader can pause in the
middle of a change that may rightly take half a minute. Trying members in turn needs a timeout, and none suits both:
a short one abandons honest work, a long one makes every command slow while one member is paused. gRPC's keepalive
cannot ping more often than every 10 s. But only the leader gives a definite answer, and every operation is safe to
repeat, so an operator's client asks all members at once, again every 50 ms, and takes the first definite answer.
The price is 20 refusals a second at each follower while a command runs. `status` does the same, but after a second
without the leader takes any member's view, and says that it did.

**One `Change` call, not fourteen.** The operations share their retry rule, their errors and `dry_run`. One call with
a `oneof` says those once. The price: a proxy cannot allow some operations and forbid others by method name.

**A redirect carries its route.** After a transfer, the old primary can learn of it before the new one does. A bare
redirect would then bounce between them, and `curl -L` gives up after 50 hops. So `Location` holds the group and the
position that the route was read at, and a process that knows less waits to catch up.

**A unary redirect is `FAILED_PRECONDITION`.** gRPC has no code for it. `UNAVAILABLE` would make stock retry policies
ask the same process for ever.

**A client that follows only `Location`** is not served while the primary is up but hidden from it. Relaying at the first
process would serve it, but the HTTP interface says that the wrong process answers 307, and every request of such clients
would pass through the store. Naming a standby to a client that comes back is a guess: one that keeps no route comes back after
success too. It would also come too late for a client that tries each member in turn, or has a long timeout. So this stays an
exception, and the redirect lists the standbys.

**A full stream stops reading.** At 1,024 unanswered requests the choice is to refuse or to wait. A refusal is one
more reply to queue for a client that may not be reading, so only waiting bounds memory.

**The library makes a new gRPC connection after every failure,** rather than leave reconnection to gRPC, which cannot
tell that a connection with requests outstanding has gone silent. Two seconds of silence drop it. A partition shorter
than that is still at the mercy of TCP's own timer (see `transport.md`); meanwhile the client asks the standbys.
