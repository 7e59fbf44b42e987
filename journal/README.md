# The journal

The journal records why the oracle is built as it is: one entry for each decision, with what was tried and what failed.

Each entry opens with its date, the problem, the choice and the figure that decided it. Entries keep the figures and the
words of their day, and say when they have been superseded. [docs/architecture.md](../docs/architecture.md) describes
the oracle as it is now, and defines its terms.

## Twelve decisions that matter most

1. [The lease adapts](adaptive-lease.md) from 30 to 250 ms, so on quiet machines a dead server costs about 45 ms.
2. [Renewals have a path of their own](grants.md) in the store, so the store's other work does not delay a lease.
3. [A server is judged against the others](judging.md), so trouble that all servers share condemns none.
4. [A starting store member never trusts its disk](rejoining.md), because an old disk looks like a good one.
5. [Ceilings may not outrun the clock](horizon.md), so a restart can begin above all that lost entries allowed.
6. [The store waits while any process remembers more](witnesses.md), so old or empty disks cannot take over.
7. [Tenants move without a coordinator](transfers.md), so a crash leaves nothing to resume.
8. [A request is a UDP datagram](datagrams.md), at a third of the CPU of a gRPC stream.
9. [A client keeps one queue for each server](request-path.md), so load makes datagrams fuller, not more frequent.
10. [All retries come from one budget](retry-budget.md), so an outage draws a trickle and not a flood.
11. [Any server answers for any tenant](any-server.md), so HTTP and gRPC clients need no routing.
12. [A simulator runs the real logic](simulator.md) under faults from one seed, so every failure can be replayed.

## All entries, by topic

A dagger (†) marks an entry that is superseded in part. Its opening says which part, and what replaced it.

### Leases and failover

- [Who decides that a server is dead](leases.md) †
- [From a lease of 3 s to one of 250 ms](failover.md) †
- [A lease that adapts](adaptive-lease.md) †
- [What a lease costs](lease-cost.md)
- [A path of their own for renewals](grants.md) †
- [Half-broken members, and successors that fail](half-broken.md) †
- [Judging a server by its service](judging.md) †

### The store

- [One append-only file as the disk](disk.md)
- [How a member comes back](rejoining.md) †
- [A limit on how fast ceilings rise](horizon.md) †
- [Whom a starting member believes](witnesses.md)
- [Changing the members](members.md) †
- [Whose clock to believe](store-time.md) †
- [Servers that share a member's clock](shared-clocks.md) †
- [A restart must not go by an old reading of a clock](stale-clocks.md)
- [When the leader or the whole store fails](store-failures.md) †
- [A restart of the store in a large fleet](fleet-restart.md) †
- [Restoring from a backup](restore.md) †
- [Rolling upgrades, and what a release keeps](upgrades.md)

### Moving tenants

- [Transfers without a coordinator](transfers.md) †
- [What transfers cost](transfer-figures.md) †
- [The balancer](placement.md) †
- [Fewer rules in the balancer](smaller.md) †
- [An advance belongs to its tenant](offsets.md)
- [Commands in order, and of bounded size](commands.md) †
- [Commands that arrive late](late-commands.md)

### A request

- [Datagrams, TCP or gRPC](datagrams.md) †
- [The CPU that Go's monitor thread cost](sysmon.md)
- [One queue for each server](request-path.md) †
- [One retry budget, and one search](retry-budget.md) †
- [A slow path is not a queue](slow-paths.md)
- [One round trip for each hop of a forwarded call](end-to-end.md) †
- [A reply must be fresh](fresh-replies.md) †
- [Machines that are restored from a snapshot](snapshots.md) †

### Other clients

- [The public API](doors.md) †
- [Serving TiKV's client](pd-adapter.md) †
- [Any server answers for any tenant](any-server.md) †
- [An agent for other languages](agent.md) †
- [A detour for TiKV's client](detour.md) †
- [Slack for TiKV's client](pd-slack.md)
- [Real transactions, and moving a tenant out](banks.md)

### Security

- [Certificates and tickets](security.md) †
- [Three attacks](attacks.md) †
- [Sharing connections, handshakes and memory](sharing.md) †
- [Revoking a key while the cluster runs](revocation.md)
- [Revocations that outlive the store's disks](register.md)
- [A client believes the store above any server](verified-routes.md)
- [Telling a client why it is refused](rejections.md)

### The network

- [Links that recover quickly](transport.md) †
- [The encoding of logs and messages](encoding.md) †
- [Serving where only TCP passes](fallback.md) †
- [Dead machines that block a socket](dead-neighbours.md)
- [One dialer, and few DNS lookups](dialing.md) †
- [One handshake for each client](one-handshake.md)

### Overload

- [Shedding requests](overload.md) †
- [A flood of forwarded requests](forwarded-flood.md)
- [Fair shares of a group's counter](fairness.md)
- [Renewals before crowds of connections](admission.md) †
- [A fleet that starts at once](crowds.md) †
- [A storm of TLS handshakes](handshakes.md) †
- [Clients that slow down](pace.md) (**superseded**)
- [The overload that kept returning](returning-overload.md) †
- [A busy fleet recovers from an outage](busy-recovery.md) †

### Measuring and watching

- [The baseline](baseline.md)
- [How the load is generated](load.md) †
- [Checking a run on many machines](many-machines.md)
- [The first runs at the peak](peak.md) (**superseded**)
- [Ten times the size](scale.md) †
- [What limits a backlog at the peak](backlog.md) †
- [The peak, with leased forwarding](peak-again.md)
- [Watching a cluster without slowing it](observing.md) †
- [Who is busy, and who did what](activity.md) †
- [One status type, and a role that only reads it](one-status.md) †
- [Less code between the operator and the store](operator-code.md)

### Checking

- [Models of the protocols](models.md) †
- [The simulator, and what it first found](simulator.md) †
- [The 10 s, as the promise words it](promise.md) †
- [Scripted mishaps in the simulator](plots.md)
- [Finding a planted bug again, and what a seed costs](siblings.md)
- [The last misses of the 10 s](dead-ends.md)
- [Ten more misses, and their seven causes](last-misses.md)
- [Tests with real processes](process-tests.md) †
- [Real processes, broken under load](chaos.md) †
- [Bugs in the code that does I/O](shell-bugs.md) †
- [Ten bugs written without seeing the tests](blind-bugs.md)
- [Checking the checker](checker.md)
- [Independent checks, build by build](audit.md) †
- [The promises, checked from outside](outside-check.md) †

### The code and its tests

- [Seven layers, and the field's words](layout.md)
- [Less machinery in the network, the keys and the server](smaller-network.md)
- [One form for each thing in the store's cores](one-form.md)
- [Switching off the rules of the store and the server](rules-off.md)
- [Keeping the old client's tests](client-tests.md) †
- [Tests in five minutes](quick-tests.md)
- [Two tests that failed on busy machines](busy-machines.md)

## Words that have changed

Older entries use words that the code and the documents have since replaced with the field's own.

| older entries say | now |
|---|---|
| promise (of a lease) | grant; a promise is now only a guarantee |
| promise 5; promise 4 | service within 10 s, and "unknown tenant" is true; the two have changed places |
| Hello | heartbeat |
| heir | successor |
| depose (a server) | revoke, or fail over |
| petition | proposal |
| sound, unsound (a store member) | healthy, unhealthy |
| well, unwell (a server) | ready, unready |
| shaky, faltering | degraded |
| paced, strained | leaving a gap, congested |
| relay | forward |
| held (a request in a server) | parked |
| source (the member that a server follows) | upstream |
| door | listener (a socket), or protocol (HTTP, gRPC, PD) |
| usher, turnstile | dispatch, admission control |
| lobby, guest, stranger | connection limiter, connection, unauthenticated peer |
| caller, courier, lane | client, connection, tenant queue |
| canvass | hedged call |
| sealed (a datagram) | encrypted; only a transfer seals now |
| wallet, ring, gate | ticket cache, keyring, verifier |
| crew, chronicle, hose | reader pool, stats, flood generator |
| story (a scripted test) | scenario |
| `tso sim`, `tso chaos` | `tso-lab sim`, `tso-lab chaos` |
