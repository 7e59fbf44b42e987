# A detour for TiKV's client

Date: 2027-01-05

- **Problem.** When a zone was hidden from TiKV's client, the client lost its store member and its server together, and
  waited 12 to 15 s. [An independent check](outside-check.md) found that. The promise is 10 s.
- **Choice.** The member that the client turns to names itself as the server, and forwards for 4 s.
- **Deciding figure.** The longest wait is now 9.2 s, of which 9 s are the client's own timeouts.
- **Superseded in part.** The wait is now [usually 6 s](pd-slack.md), and a late health check no longer marks the client.

---

## Nine seconds are the client's own

This is from the client's log in a real run. Each lookup of a server begins with a call to the client's member.

| seconds after the cut | |
|---|---|
| 2.96 | The batch times out. A lookup begins, at the hidden member. |
| 5.03 | The routine poll of that member times out. It comes every 3 s, so this is 3 to 6 s after a cut. |
| 5.96 | The lookup times out. The next begins, at the same member. |
| 6.04 | The client has listed the members, which cost 1 s at the hidden one, and turns to another. |
| 8.96 | The second lookup times out. |
| 8.97 | The third is the first that a live member hears. |

A third of the clients take this long, and the rest 6 s. There is then time for one guess, and only one process is
certain to be within reach: the member itself. It forwards through the Go client, as an agent does, on streams and with
confirmed requests. So a member's certificate may now open a stream to a server. A member could already make tickets.

A member must not do this for every new client. The client checks all members' health once a second, but only after its
own member has answered or timed out, so a late check marks a client whose member is silent. A member that is killed or
stopped refuses connections at once, and causes no detour. The client makes its lookups on another connection than its
checks, so the mark travels in the address that it is told to dial: `host:07001` for `host:7001`.

## Options that were only reasoned

| option | why not |
|---|---|
| Name a server in the member's zone, or a standby | That server may be hidden too, and a second guess comes after 10 s. |
| Send lookups to servers | The call to the member still comes first, and each hidden server then costs 1 s. |
| Each member lists itself last, which saves the 1 s | The client would change member every minute, and forget which server is hidden. A poll just before the cut would still cost 9 s. |
| Mark every client that comes from another member | Each restart of a member would put about 7% of healthy clients on the detour. |
| Leave the client on the member | The store would carry a third of the fleet's requests for a minute after the loss of a zone. |

## What failed

The independent check's two episodes of a hidden zone were repeated, with nine clients under TLS, on a busy machine.

1. **One of 6 episodes took 15.1 s.** The client reopens its old stream just as it makes the lookup. The answer overtook
   that, and the client cancelled the new stream in favour of the old. The answer now waits 50 to 100 ms.
2. **One of 16 took 12.2 s,** across a heal and the next cut. The member ended the detour with "not primary", at which the
   client holds its calls, lists the members, and looks up. It listed them on a connection that had recovered, so went
   back to its first member, and looked up on one that TCP had yet to retry. The detour now ends with another error, so
   the client keeps being served while it looks. And under TLS members name `https` addresses, so the two connections are one.

After those mends, 32 episodes passed, half of them under TLS. Only 10 of them hit a client, since clients that have been
moved stay where they are. The test in `test/pdclient` hides a member and two of three servers, at every phase of the poll.

## The price

After the detour the client is sent to the primary. If that is still hidden, calls wait 3 s more, and 6 s if a standby is
hidden too. A healthy client whose routine lookup falls in the same few seconds also takes the detour, and two of its
batches may fail. The load on a member when thousands of clients take the detour at once has not been measured.
