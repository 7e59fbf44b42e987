# A leased reply must be fresh

Date: 2027-01-05

- **Problem.** A client accepted a reply for 2 s after its request. In that time, a server that had been frozen or
  restored could give it a stale timestamp.
- **Choice.** The client throws a reply away if the server's clock reading in it is older than about a lease, or than
  the request's timeout if that is longer.
- **Deciding figure.** Of five bounds, none threw away fewer honest replies than this one: 0.02% at 10,000 requests a
  second, and 8 to 9% in saturated clients.
- **Superseded in part.** The bound now allows [a timeout for each hop](end-to-end.md#the-requests-path), since
  forwarded replies are checked too.
- **Superseded.** Leased requests and anchors [are gone](../bugs/leased-requests.md): the store confirms every request.

---

A client took a reply for 2 s after its request. A review showed two consequences. A client's own freeze hid any later freeze of its primary
that was up to 2 s longer, although [snapshots.md](snapshots.md) says that only equal losses hide each other. And a server that was restored from a snapshot
a second late answered a request in its socket with a value that it had since given to another client.

**Choice.** One more check of a leased reply: by the anchor, the server's clock reading may be no older than eight tolerances, which is at most a lease, or the
request's timeout if that is longer. On a quick path under the shortest lease, that narrows both windows from 2 s to 30 ms.

**The deciding figure** is how many honest replies each bound would throw away. We counted them in `tso bench`, with 500 clients on four threads of a machine that had
more work than cores. Each cell is a percentage of leased replies, and a range covers four runs.

| the bound on a reply's age | 10,000 requests a second | 50,000 | 150,000, which is more than the clients could send |
|---|---|---|---|
| one tolerance | 0.3 | 1.7 to 13 | 70 to 74 |
| the timeout | 0.04 | 0.1 to 5 | 9 |
| eight tolerances | 0.02 | 0.001 to 1.7 | 33 to 38 |
| the longer of those two (chosen) | 0.02 | 0.001 to 1.2 | 8 to 9 |
| the same, on the whole round trip | 0.02 | 0.001 to 1.3 | 8 to 9 |

We expected the last row to be much worse, since it counts the wait in a server's socket. It was not, but in these runs the queue was in the clients.
A bound that ignores the timeout would also refuse every leased reply to a client that is further than a lease from its primary.

**What it costs.** Clients whose own process was saturated used 32 µs of CPU for a request with the check, and 26 without (two runs each). At 50,000 requests a second, it was 49 and 45.
The machine was too busy to show a difference in waits.

**What remains.** Losses that are equal to within the bound still cancel, and no check in a client can see that. Confirmed requests use no clock, and are safe from it.
A confirmed reply has no anchor to date it by, so a restored server can still repeat a value to one (reasoned). The guarantees of the day gave the bounds.
The simulator now freezes clients too, and keeps out of only that coincidence (`internal/lab/sim/freeze.go`).
