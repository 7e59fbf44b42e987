# Slack for TiKV's client

Date: 2027-01-05

- **Problem.** TiKV's client failed calls as it started. A hidden zone cost it 9.2 of the promised 10 s, and
  [mixtures of faults](outside-check.md) cost it 12.7 and 19 s.
- **Choice.** One late renewal no longer moves a client. A member holds the client's poll, so that the client notices
  the member's silence sooner. A client is offered every server in turn, and is sent away from a lossy member.
- **Deciding figure.** A hidden zone costs 6.2 to 6.4 s. Of 62 hard mixtures one took over 10 s, where 4 of 26 did.
- **Superseded in part.** A lookup after a failure [can be told from a routine one](../bugs/pd-given-hidden-server.md).

---

All timings are from a busy machine. A *lookup* asks the client's member which server to use. The *poll* is a call that
the client makes to that member every 3 s. Only a failed poll makes the client turn from a silent member to another.

## Calls that failed at the start

A member left a server out of a lookup as soon as its renewal was overdue, which is a matter of milliseconds under a
short lease. A starting client makes three or four lookups. Its log showed the primary, a standby 20 ms later, and the
primary again, and each change cancels the calls under way. The lookup of every minute had the same fault. A member now
allows 250 ms more, by when a server with an adaptive lease is revoked anyway. HTTP's redirects share that rule.

| | before | after |
|---|---|---|
| Failures of `TestTransfersCostTiKVsClientNotOneError` | 1 of 70 runs | 0 of 121 |
| Starts that failed a call, while the primary paused for 150 ms in every 300, under a lease of 250 ms | 58 of 1,200 | 0 of 1,200 |

The first row proves little alone. Without the pauses we could not provoke the fault in 3,600 starts, nor in 32 runs of
the test on two cores.

## Nine seconds become six

A client whose member and server are hidden begins lookups 3, 6 and 9 s after the cut. It was served by the third if it
had not turned by 6 s. Its poll fails 3 to 6 s after the cut, and it then spends 1 s asking the hidden member for the
list of members. So a third of the clients took 9 s, and our own part was 0.2 to 0.5 s.

- **The member holds each poll for 2 s.** The poll that fails is then sent at most 1 s after the cut, and the client
  turns within 5 s. A poll and a lookup begin with the same call, so the member goes by the poll's beat. A lookup that
  falls on the beat is released by the real poll, which is then not held. So 9 s remain possible, chiefly in the few
  seconds after the lookup of every minute.
- **A starting client is given a list without its own member's URL.** It has no poll to hold for 3 s, and this saves it
  the 1 s. It changes member at its next two listings, and then stays with the lowest address.

The test of a hidden member and two servers took 9.2 to 9.5 s in 8 runs before, and 6.2 to 6.4 s in 18 runs after.
Its clients are new, so we also ran it once with clients that were two minutes old: 6.3 s. The test now hides the member
that its clients report, since that is no longer the lowest address.

| only reasoned | why not |
|---|---|
| Always leave the member out of its own list | The client would change member every minute. After one partition the two would name different servers for good. |
| The first member names the second as PD's leader | A new client that cannot reach the second would never finish its constructor. |
| Hold every call | Each failover would take that much longer. |
| Close the connection after every call, so that calls fail fast | A handshake a second for each client. |

## The mixtures

We ran the independent check's mixtures under a lease of 3 s, with little load, and made them harder: the fault always
struck one of the two members that the clients use, and over half of the servers' faults hid them from the clients. The
records of the 12.7 and 19 s were not at hand, so these causes are those of our own runs.

| cause, from the client's log | wait | mend |
|---|---|---|
| A member lost 70% of what it sent. Whenever an answer got through, the client stayed with it, or went back to it | 11 to 23 s | A member that is barred from leading gives no list, and fails a poll if it is barred at both ends of the hold |
| A lossy standby came and went in the member's list. Each time that it went, the client was sent back to the hidden primary, and never to the third server | 18 s | The member remembers which servers the client has left |
| A server was hidden, and the member fell silent some seconds later | 12 to 14 s | The hold makes it rarer |

| mixtures | over 10 s | longest |
|---|---|---|
| before, 26 | 4 | 23.1 s |
| with the hold, and no list from a barred member, 60 | 3 | 18.5 s |
| with all the mends, 62 | 1 | 12.2 s |

The detour now goes to any client that has just turned, and not only to one whose health checks were late. That needs
less code, and covers a member that is killed or refuses. The price is the one that [we refused before](detour.md): when
a member restarts, about 7% of its clients make their routine lookup on the detour, and two of their batches may fail.

## What no server can shorten

In the last miss a server was hidden, and the member fell silent 3.9 s later. The lookup at 3 s could not be told from a
routine one, and another server might have been hidden too. The lookups at 6 and 9 s went to the silent member, and the
poll failed just after 9 s. So the first lookup that a live process heard came at 12.1 s, and was answered in 0.1 s.

The client's source shows that this is general. It makes one lookup at a time, each begins with a call to one member,
and each silent process costs it a fixed timeout. A server cannot call the client. Only sending every client to a member
at every lookup would avoid the guess at 3 s, and then the store would carry all requests. A lossy link is like a row of
such faults, since a refusal is lost as easily as an answer. So the guarantees now state this as a limit, and point to
the agent.
