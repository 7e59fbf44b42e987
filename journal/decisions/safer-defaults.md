# Safer defaults for what was called unfixable

Date: 2027-01-08

- **Problem.** A review of 0.1.0 found that a stricter default would remove half of the wrong answers under "What no
  design can fix", and that the journal recorded others which the known issues lacked.
- **Choice.** Take each safer default, unless it stops a program that follows the documents of 0.1.0. Then narrow the
  case, and keep it listed with its test.
- **Deciding figure.** Of thirteen cases, four are fixed and four narrowed. Two have only better advice, and three stay.

This supersedes the tombstone of [pd-adapter.md](pd-adapter.md), and the first limit in
[client-missed-a-change.md](../bugs/client-missed-a-change.md). Quotations are from the documents of 0.1.0.

| case | verdict | what is left |
|---|---|---|
| A fast clock drops a revocation | fixed | nothing within three times the stated limit |
| A client misses an unsettled change of members | fixed, from cluster version 3 | |
| An unknown keyspace is called deleted | fixed | |
| A backup's lock on a network file system | fixed; not run on one | a mount that turns locks off |
| A restored machine draws the same numbers | narrowed | open TLS connections; no generator and identical clocks |
| A revoked member gives a false backup or status | the backup is fixed | the status, with a warning |
| A revoked member clears a revoked server | narrowed | the second member that is asked stays silent |
| A backup or rebalance is missing from the events | the rebalance is fixed | the backup |
| An agent on a high port | only warned of; refusal breaks a documented pod | all |
| A second PD client beside TiKV | the advice is withdrawn | the oracle cannot see another oracle |
| A caller has no cluster ID | stays; refusal breaks the first example | all |
| A restored program sees an answer twice | stays; there is no fix | all |
| Far servers without TCP lag | reproduced, and now listed | all |

---

## A fast clock drops a revocation

A full list dropped whatever a clock called expired. Now the order of expiry decides, and a clock can only spare an
entry: a list drops nothing until it has 12,288, and then only its oldest. Commands admit 4,096 keys in force, and a
restore 8,192. So a key in force is lost only if over 12,288 are in force at once. That takes fast clocks in most of the
store, and thousands of revocations past the limit meanwhile.

| option | why not |
|---|---|
| Never drop a key | After 4,096 revocations in its life, a cluster could revoke no more. |
| Refuse every certificate that expires before the last dropped key | A fast clock would lock out honest holders for good, and tickets and clients' checks would each need the rule. |

**Cost.** An old cluster's list can be three times as long. It still fits the 1 MiB that 0.1.0 reads.

## A client misses an unsettled change

A change of members became a milestone only when all had saved it, because a restart of an odd store could undo it.
Now that any two quorums share two members, no restart with one old disk undoes a committed entry. So from version 3 the
change's own entry signs its milestone. No format changes, and a client of 0.1.0 gains too. `spec/milestone.pml` goes
back without the rule, and strands a client if a restart may undo a change.

**Cost.** If several old disks do undo an unsettled change, the clients that heard of it are refused until they are
restarted. That is a wait in place of a possible wrong answer. One scenario had demanded service for just such clients,
and no rule can pass both it and the second store's, since a client sees the same in each. Its story now has two tests:
restarted clients are served within the same 10 s, and those that ran throughout are a known issue.

## An unknown keyspace

TiKV's constructor retries any error 100 times, so a connection that looked like a constructor's got a tombstone after
1.5 s. No signal tells the two apart for sure: a count of `GetMembers` calls fails for a client that was given aliases.
But the guide says "allow it two tries", and those end after 1 s. So a documented program never saw the tombstone, and
"Calls about members and keyspaces get true answers" was not true. The guess is deleted.

**Cost.** A client with default options and an unknown *name* now spends 100 s in its constructor, where it took 2 s.
That is J40, and a limit: the constructor's loop looks at no error's code or text, so only a success can end it early,
and a success says that the keyspace exists.

## A backup's lock

NFS keeps a lock on a directory to one machine. `Save` now locks a file beside the backup, and removes it afterwards. A
file that stayed would be simpler, but would keep out the next user. The test plays the other machine by holding that
lock; no network file system was at hand.

## The same random numbers

Datagrams' nonces, tickets' secrets and TLS's hellos now come from package `entropy` too. On arm64 it uses `RNDR`. Where
the processor has no generator, it mixes in a running hash of the times of all draws. That is no secret, but it need
only differ. The package's tests pass under `qemu-aarch64`, with `RNDR` and without. No real machine was restored.

**Cost.** Opening a request and sealing its reply takes 1.05 to 1.14 µs, against 0.89 to 0.99 µs: three runs each of
`BenchmarkServer`, on a busy AMD EPYC.

**What stays.** TLS counts its nonces, so a connection that was open at the snapshot repeats them. Nothing in a process
knows when to close it.

## A false backup or status

The old reason was that operators need a backup most when the store is broken. That was a wrong guess: an honest member
gives one only while it hears a majority, so a second member always exists. A backup now needs one to clear the first, as
a change does. No document promised a backup to an operator who reaches a single member; `--one-member` gives one.

A lone honest member does give a status, and "`tso status` says what the store waits for" needs that. So a status stays
on one member's word. One without a leader was already marked. One that claims to be the leader's now comes with a
warning if no second member clears it.

## A revoked member and server

Two members on every stream would break "One is enough for timestamps, after a wait of a few seconds" (security.md). But
the thief did not even have to hide the others: a new client believed it until the audit, 2 s later. Now the first
value on a stream in 7 s starts the audit at once, and waits up to 200 ms for it.

A wait of 3 s would outlast two dead members. It was not taken, because a member forwards stock callers on streams, and
those have waited 9.9 s after a lost zone.

**Cost.** A handshake comes 2 s sooner, and that first value waits for it. A client that reached one member waited 208 ms.

## Missing from the events

A rebalance now waits for its record like any change. To refuse the backup would break "While the store cannot commit,
a backup may hold a command that timed out" (recovery.md), and would trade the data for a line about it.

## An agent on a high port

Superseded: [such a port is now refused](../bugs/agent-on-a-high-port.md).

The sidecar's manifest said "listen at 127.0.0.1:7000 instead", and the guide allows any loopback port. A refusal would
stop those agents, and every unprivileged one that serves TiKV's client. The manifest names no such port now, and the
agent logs a warning. That is no fix: nothing of the oracle runs while the agent is down.

## No cluster ID

The README's first program is `tso.Dial(ctx, addresses)`, and its `curl` names no cluster. The two guesses that can go
wrong are documented too: "a mistyped address costs a second", and "Fewer than half will do after 2 s", for aliases.
Without the second, a client that reaches one member through a proxy is never served. An agent cannot remember its
cluster, since "After a restore, restart it" is how it follows the new one. A cluster with its own authority, which is
what `tso cert` makes, has no such case.

## A restored program

The snapshot can come after the client's last check, or after the call has returned. No default reaches that far.

## Far servers without TCP

Values 4 to 6 s late had been seen once, and never traced. These are single runs under `--lease 30ms`, without jitter:

| loses TCP | round trip to the store | greatest lag, less the way from the store |
|---|---|---|
| the primary | none | 0.5 s |
| the primary | 1.2 s | 0.1 s; a standby takes over |
| every server | 1.2 s | 21.8 s, and over after 25 s |

So the lag needs a primary that has no better successor. Its lease goes on in datagrams, but it raises no ceiling until
it has a tunnel, and [those come late on long paths](../bugs/tunnels-late-on-long-paths.md). Jitter that degrades the
standbys would explain the first report, but that is a guess. Raises in datagrams would remove the cause, and were not
built.

## A second PD client

TiKV takes timestamps from its own PD, so the old advice gave one database two oracles. That is from reading TiKV's
source; no wrong read was provoked.
