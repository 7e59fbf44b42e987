# Seven layers, and the field's words

Date: 2027-01-04

- **Problem.** A reader met about forty packages side by side, invented words, and comments too short to follow.
- **Choice.** The packages lie in seven layers whose imports point one way, and names are the field's own.
- **Deciding figure.** None; reasoned. Seeds 1 to 1,000 of the simulator gave the same counts before and after, so the
  state machines' behaviour did not change.

---

A review understood why timestamps are safe, but had trouble with the rest.

- About forty packages lay side by side under `internal/`, so `caller`, `chaos`, `cluster` and `courier` looked like peers. The public
  client imported the store's state machine to get the types of IDs, and the simulator was linked into `tso`.
- We had invented words where the field has its own: petition, heir, turnstile, lobby. Some words had several meanings. `held` had three,
  and a "promise" was both a guarantee and a part of a lease.
- Many comments were so short that only their author could read them, and about 50 `if` statements did work before their condition.

## The decision

The packages now lie in seven layers: `base`, `core`, `auth`, `net`, `api`, `node` and `lab`. Imports point one way, and
`test/project/imports_test.go` checks that. IDs left `catalog` for `base/ids`, and the messages between processes left `wire` for `core/msg`, so the
client links no server code. The simulator and chaos became `tso-lab`. The store's rules for judging servers and members are in one
file, `core/store/health.go`, under a table. [The index](../README.md#words-that-have-changed) lists the words that were replaced.

We built no other layout, and only reasoned about two alternatives. A folder for each process (client, server, store) has no place for
`lease`, `wire` and `shed`, which several processes share, and it hides the line that matters most, between code that does I/O and code that does
none. A longer glossary would have been cheaper than renaming, but it leaves the reader to translate every line.

## How we know that behaviour did not change

A seed fixes a run of the simulator, so a change to what a core does is likely to change the run.

| after | compared with the build before |
|---|---|
| the moves and the global renames | the same traces, by checksum, for 60 seeds; the same counts for 2,000 seeds |
| each later pass over comments and local names | the same counts for 300 seeds |
| all of it, against commit 76c8970, the last with the old layout | the same counts for seeds 1 to 1,000: 24,884,250 events, 15,988 faults and 623,208 calls served |

The simulator does not run the shells, so for those we have only the compiler and the ordinary tests.

## A first reading

An independent reader, given only the tree and `docs/architecture.md`, followed a failover from a server's silence to its successor's first
answer, and a request from `Next` to `issue`. The reader found both paths, but had to guess in these places.

| where | the guess | what we changed |
|---|---|---|
| `architecture.md` | It still spoke of promises, a source and greetings, and named packages that had moved or gone. It named no function of the store on the path of a failover | Rewrote it, with the tree and both paths by file and function |
| `Member.Tick` | Nothing in it seems to look at servers. They are judged inside `tickHeartbeat` | Comments on both, and on why a heartbeat calls `lead` |
| `revoke` | What "released" means, and how a proposed command reaches the catalog, through `settle` and `apply` | Comments that name the next function |
| `handleRenew`, `handleGrant` | A `Grant` message may grant nothing | Said so at both ends |
| `elect`, `duties.round` | The first was not Raft's election, and the second not a round of renewals | Now `promoteSuccessors` and `duties.rebalance` |
| `failOver` | What becomes of a group that has no live standby | A comment names `Adopt` |
| `follow` | That its last lines are where a successor first answers | A comment |

So the passes over single packages had made each function readable, and had missed the jumps between them.

The hardest part was the client's core, and `net/clientconn` below it. We left both alone, because their retries were about to be rewritten.

## A first deployment, from the documents alone

On 2027-01-05 an independent check followed the README and `docs/` on one machine, with loopback addresses. It ran a
secured cluster with an agent, curl, Chromium and Prometheus. It then rolled the cluster from the kept 0.1.0 to the
present build, revoked three keys, replaced a member in both ways, and restored twice. One Go client asked until the
first restore; it saw no step back, and no wait over 100 ms before the cluster was stopped for that restore. The two
builds have one cluster version, so there was nothing to finalize. No command, flag or link in the documents had gone.

| the stumble | what we changed |
|---|---|
| After a member had been replaced, the restored store never formed, since each member still had its old `--peers` | The restore's steps say to give all the same list |
| `curl http://A/readyz` "succeeds" on a 503, so a script could stop a second member too soon | The upgrade's step has `-f` |
| "No alert means that a timestamp was repeated" read as its own opposite | Reworded |
| No page showed how to move, split, merge or advance, or said what "leader", "unproven" and "zone" mean | A list of commands, and definitions |
| The browser's steps asked for a password, and left the shell where `TSO_TLS` no longer resolved. The agent's example raced its start | The steps allow for each |
| The runbook and the threat model were inside how-to pages | Each has a page |
