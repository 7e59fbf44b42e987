# Networks, certificates and input as people have them

- **Problem.** Ten faults from other systems' public reports showed here too. None gave a wrong timestamp. Each had a
  script that failed, and belonged to a wider kind.
- **Choice.** Remove the cause of each kind: check who answers, time a transfer by its progress, verify a renewal as
  peers will, and read all addresses in one package.
- **Deciding figure.** A member behind 2 Mbit/s rejoins in 7 s and 1.5 MB. It was not ready after 25 s and 6.3 MB.

---

Figures are single runs of real processes in network namespaces, on a shared machine.

## A heard address

Behind a sidecar, every connection came from 127.0.0.6, so members dialed themselves: 0 of 2 stores formed, and now both
do. At an address that DNS does not list, the answerer must be that very peer: no alias under TLS, and without TLS it
says its name in a frame. Release 0.1.0 ignores the question, so it needs no gate.

By reading, a pool of translated addresses made two peers redial each other for ever, since each redial came from a new
IP. Once a heard address has led elsewhere, another is no longer taken for a move.

## Thin links

| option | verdict |
|---|---|
| Longer allowances for each byte | Some link is always thinner, and a lost message is repeated later on every other. |
| The transport drops copies | It cannot tell a copy from the next large delta, and copies come from several members. |
| Ask the link whether the message still moves | Chosen: `msg.Links`. The estimates remain, for encoding and loading. |

Each record has its own deadline. `TCP_NOTSENT_LOWAT` keeps the kernel from hiding progress behind megabytes of buffer.
A server with a view of 1 MB is ready in 5 s at 2 Mbit/s, and in 10 s at 1 Mbit/s with 1.5 s of queue, after one copy.
The store may dismiss it once meanwhile, while it leads nothing. The simulator has no `Links`.

We had missed Raft's appends. One that took over 1 s was dropped as late, and sent again for ever. Given 810 kB of
entries at 1 Mbit/s, a member had not recovered after 24 s and 4.3 MB. An append that is large, or queued behind a large
message, is now exempt, and none is repeated while the link has a backlog. The link is idle again after 16 s and 2.5 MB,
of which 0.9 MB is the usual traffic.

## Names with several addresses

To move datagrams to the next address at each silence was the first idea. But `localhost` has an IPv6 address at which
nobody may listen, so one lost datagram would cost two. The second was to move to the next that takes a TCP connection.
A paused member does, and cost a client on streams 7 s. So a probe now waits for the process to hang up. A member that is
cut off answers too, so each dial begins one address further, and a command that is slow asks every address.
With the first of four members paused, cut off, killed or off, a new client took 0.1 to 1.4 s, and a command 0.3 s at most.

## The source of a reply

| option | verdict |
|---|---|
| Guess better which IP to bind | Callers may ask at any of them, and a floating IP comes later. |
| Sockets for each IP | Each has a reader that holds a processor. |
| Carry the destination with each request | It touches every path by which a reply can leave. |
| `IP_PKTINFO`, and a table by peer | Chosen, only on a port that is bound to every IP. |

`BenchmarkEcho` in `internal/net/udp` gives 10.2 µs on one IP and 10.4 µs on all, within its noise of 0.5 µs.

## Renewals

New files are adopted if others would accept them, or if they would no longer accept the old. The second part keeps a
client working whose own authority is not in its `ca.crt`. A holder cannot know that its peers trust a new root, so files
that change both at once are adopted. A verified identity expires with its chain. A revocation still goes by the leaf,
because an intermediate can be signed again.

A killed `tso cert` still leaves its temporary file until the next run. `O_TMPFILE` would narrow that window and not
close it, since replacing a file takes a name.

## Spelling

To put hosts in lower case would be simplest, and would part a running cluster with capitals from its disks and
certificates. So spelling is kept, and compared loosely where a typed address meets a known one. The members' `--peers`
must still agree. A bare word gets the usual port, which first let `--store nowhere` start an agent; a list of bare words
is now refused if DNS knows none.

## The held poll

A PD client that shares concurrent calls waited out [the hold](pd-slack.md): a killed server cost it 2.0 s, against 0.6 s.
To drop the hold would put a hidden zone back at 9.2 of the promised 10 s. So holds end when the member loses any server,
and that case costs 1.0 s. The habit was added to the pinned client. PD's master branch was not run.

Its routine lookup begins with a poll, and so arrived 2 s off the beat. With no fault at all, the member took that for a
loss, forwarded for a minute, and failed a call as it stopped. A lookup that comes one hold after the beat is now routine
too. That hides no loss from the pinned client, whose lookup on the beat has just begun a new minute.

| longest wait, ms, under a lease of 500 ms; one run each | pinned | sharing |
|---|---|---|
| the server is killed | 576 | 1,046 |
| it exits in order; it is drained | 107; 34 | 106; 27 |
| it is paused | 3,121 | 3,121 |
| only the client's connections to it are reset; dropped | 538; 3,101 | 2,027; 5,033 |

The last row stays, since the member cannot see a lookup that waits inside the client. It could stop holding the polls of
a client that it has seen to share them. That would save those 2 s, and add 3 s to a hidden zone, which is the worse case.

## cert-manager

A StatefulSet cannot name a Secret for each pod, and a `subPath` is never refreshed. To mount all the Secrets shows each
process every key. cert-manager's CSI driver avoids both, but must be installed apart, and leaves no place for
`revoked.crt`. So a small container copies the pod's own files.

We ran nine such pods in network namespaces, with BusyBox as that container. cert-manager's library (1.21.3) issued the
rendered Certificates, for 20 s each, and renewed them five times, with a change of intermediate between. All of 10,039
calls were answered, in order. That run also showed that the warning of an unusable renewal had the level INFO, and so was
hidden by `--log-level warn`: `--tls` took the default logger before the process had opened its own.
