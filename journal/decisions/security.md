# Who may speak, and what it costs

Date: 2027-01-04

- **Problem.** Authentication must not slow a request, which is one datagram, or a failover. A TLS handshake between
  every client and every server would cost too much.
- **Choice.** A client gets one *ticket* from the store over TLS, and its keys encrypt datagrams to every server.
  Processes take their keys from their TLS links.
- **Deciding figure.** The design was reasoned. It costs a server 10% more CPU for a request, against a bar of 15%.
- **Superseded in part.** Tickets now [name their holder's key](revocation.md), so that they can be revoked.
  [Fair shares](sharing.md) replaced the rule against floods of handshakes, and [one dialer](dialing.md) fetches
  tickets.

---

A request is one datagram, and a failover takes a quarter of a second. Authentication had to spoil neither. The
choices of design were reasoned; only what was built was measured. All figures are from a 32-core machine that
others were loading heavily (load average 25 to 150), on 8 pinned cores, so only comparisons mean much.

## Clients' keys

- **NTS as it stands**, a handshake with each server: 8,000 clients times 60 servers, and 8,000 more whenever a server
  restarts. Rejected by arithmetic.
- **A key for each server, from the store.** A stolen server key would then be good for that server alone. But a client
  would need the store for every server that it newly hears of, and it believes any server's redirect anyway.
- **One ticket, with a key for all servers and another for the store.** Chosen. The price is in the threat model: a
  server's key is enough to lie to any client.

The key is derived from the ticket, not encrypted into it, so a ticket is 25 bytes and its limits need no tag of their
own. Secrets are not in the catalog: they would be on disks and in backups, and a ticket would need a leader. Each member
may make one, and passes on all that it knows.

A reply's nonce cannot come from its request, as that may be replayed and answered differently. And the key alone did not
keep a server from answering as the store: a client matches replies by IDs that count up. It now checks whom it asked.
A standby had the same fault with the answers to its relays.

## Peers' keys

They are exported from the TLS link, one for each direction, which makes reflection meaningless. The hard part is a peer
that has restarted and lost them. Watching the link misses a machine that lost power, and a timer is either slow or
noisy. So the peer says that it is puzzled, which is believed only as a reason to shake hands. It is heard again in 18
to 24 ms, most of which is the least pause between dials.

## Figures

Three runs of each, alternately.

| | plain | secured |
|---|---|---|
| server CPU a request, µs (2,000 clients, 30,000 a second) | 16.9, 17.7, 18.1 | 19.4, 19.5, 19.2 |
| client CPU a request, µs | 55.8, 57.2, 55.9 | 59.1, 60.9, 60.4 |
| most that one core answers, thousands a second (one ticket) | 127, 136, 124 | 118, 125, 123 |
| longest wait when a server is killed, ms (250 ms lease, 334 groups) | 284, 303, 295 | 268, 271, 289 |
| a new client's first timestamp, median ms (one run) | 0.7 | 4.5 |
| 4,000 new clients at once, until all are served, s | 0.3 (one run) | 4.3, 3.1, 3.9; but see below |

By medians the server pays 10%, against a bar of 15%; the worst pair is at 14.8%. Opening and sealing alone take 0.46 µs
with 8,000 tickets in turn, and allocate nothing.

## What went wrong

- **A crowd of new clients collapsed.** Of 4,000, 2,746 had nothing after 15 s. A handshake went to the back of one queue
  at every read; a client asked all three members within 300 ms; and after a second it opened streams too. A queue for
  each step, and no streams to the store before a ticket, gave 5.8 s. A longer timeout with a later third try made it 11 s,
  which I had not expected. Waiting one to two seconds before asking another member gave the figures above, and costs a new
  client that long if it first picks a member that is paused. All the clients were one process, on the cluster's cores.
  Later, with the machine's load near 140, the same build left 2,600 to 3,500 of the 4,000 unserved: once the line is as
  long as the 5 s that a handshake may take, the work is thrown away. A member now turns a crowd away early ([crowds.md](crowds.md)).
- **That spacing broke the 10 s promise**, once: in `tso chaos --members 5`, with two members cut off, a new client waited 11.1 s.
  The machine had also run out of TCP ports. Connections are now tried 200 ms apart, and only the handshakes are spaced.
  The fetch later lost its own hedging and backoff: members now take turns, with the same spacing, and each is dialled by the loop that streams use (`internal/base/redial`).
- **After a blackout, clients took 4.1 and 4.6 s** in `tso chaos`. Nobody could read their tickets, and they renewed only once
  a stream had answered. Renewing when the whole store has been silent for a second gave 1.0 to 1.6 s in nine blackouts.
  The rewritten client at first waited for the five seconds after which it tries a stream. A call made as every process restarted then took 5.0 s,
  and 2.1 s once the one second was restored (four blackouts each; the old client took 2.5 s).
- **A flood of handshakes shut others out.** At 10,000 connections a second, turning out the oldest stranger turned out
  everyone before their turn came: three tries of three failed. Now an IP that holds more than its share displaces nobody, and six
  of six from another IP got through in under a second. In both floods the server kept its 250 ms lease, answered within
  20 ms, and peaked at 150 to 200 MiB. A flood from many addresses would still keep newcomers out.

Fuzzing found nothing, in 10 minutes for each target. What a store member says of the log and the view is left out of
the target that feeds messages to the cores: the Raft library panics at a member's lies, by design.
