# Serving where only TCP passes

Date: 2027-01-04

- **Problem.** With UDP blocked between the cluster's processes, service stopped although TCP passed.
- **Choice.** A process that gets no datagrams from a peer says so by TCP, and the peer then copies its datagrams to
  TCP. Silence alone starts no copies.
- **Deciding figure.** None; reasoned. Afterwards, with UDP blocked among the store's members, no call waited over
  0.14 s.
- **Superseded in part.** Only [a fresh datagram](promise.md#hunting-below-the-bar) now shows that UDP works. A Go
  client [no longer waits 5 s](retry-budget.md) before it tries TCP.

---

Renewals, promises, Hellos and relays go as datagrams, so that one lost packet holds up nothing behind it.
With UDP blocked among the members, or everywhere, service stopped although every process could reach every other.
The [audit](audit.md) showed it, and we had written it down as an exception.

**Options,** all weighed by reasoning. Only the last was built.

| | why not |
|---|---|
| Always send both ways | It doubles the store's steady traffic, for a fault that most clusters never have. |
| Use the link when a peer is silent | A peer that is overloaded is silent too, and would be sent twice as much: the loop of [peak.md](peak.md). And if only our direction is blocked we still hear the peer, so it flaps or never starts. |
| Move to the link, instead of copying to it | Under heavy loss it would trade datagrams that mostly arrive for a connection that stalls. It also needs probes to find the way back. |
| **Copy to the link while the peer says that it gets none** | |

A process that has sent to a peer for 250 ms, and had no datagram from it, says so on the link, four times a second.
The peer then copies its datagrams to its own link for a second, and says the same if it has had none either.
The cores know nothing of this: they have always put up with repeats.

It cannot feed itself, for four reasons. A peer that does not run says nothing, and gets no copies. One datagram in
250 ms ends the notices, and an overloaded socket still delivers some. A copy is never evidence of anything. And
what is learned of one peer says nothing about another.

**Measured,** on loopback, under load. The longest wait of any call:

| UDP blocked | lease | wait | |
|---|---|---|---|
| among the members | 250 ms; 3 s | 0.08 s; 0.14 s | the audit's harness, with the kernel's firewall |
| from servers to members; from members to servers | 3 s | 0.44 s; 0.03 s | process tests; no group moved |
| everywhere, for an HTTP client | 250 ms; 3 s | 0.43 s; 0.43 s | the audit's harness |
| everywhere, for a Go client, and the primary dies at that moment | 3 s | 5.6 to 5.9 s | a process test, five runs |

Five seconds of the last row are the client's own patience with a path that has worked ([overload.md](overload.md)).

**What is left.**

- Under the default lease the 250 ms are a whole lease, so a server that alone loses UDP is deposed once before it returns by TCP.
- By TCP, a lost packet can cost a short lease, and a promise can wait behind a large delta. It is a way to go on serving,
  not to run: `tso_peers_without_datagrams` shows it.
- A dead member is now dialled by every server, about six times a second, for the sake of the notices. One that wakes
  from a pause reads old notices, and copies for a second.
- The simulator did not run this at first. It does now, with `Setup.Fallback`.
