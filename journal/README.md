# The journal

One entry for each decision: the problem, what was tried, and what failed. Figures are of their day, and a later entry
may supersede an earlier one. [docs/](../docs) says what is true now.

| on | read |
|---|---|
| leases and failover | [who decides that a server is dead](leases.md), [a path for grants](grants.md), [half a second, not ten](failover.md), [a lease that adapts](adaptive-lease.md), [half-broken members and failing successors](half-broken.md), [judging a server by its service](judging.md) |
| the store | [how a member comes back](rejoining.md), [changing its members](members.md), [whom a starting member believes](witnesses.md), [when the store itself fails](store-failures.md), [a restart in a large fleet](fleet-restart.md), [the horizon](horizon.md), [the disk](disk.md), [restoring](restore.md), [whose clock to believe](store-time.md), [servers that share a clock](shared-clocks.md) |
| moving tenants | [transfers](transfers.md), [what they cost](transfer-figures.md), [placing groups](placement.md), [fewer rules for that](smaller.md), [an advance belongs to its tenant](offsets.md), [commands in order, and bounded](commands.md), [commands that arrive late](late-commands.md) |
| a request | [one request path](request-path.md), [one retry budget](retry-budget.md), [the store above any server](verified-routes.md), [a leased reply must be fresh](fresh-replies.md), [the returning overload](returning-overload.md), [one round trip for each hop](end-to-end.md), [a flood of forwarded requests](forwarded-flood.md), [datagrams](datagrams.md), [a reader keeps its processor](sysmon.md), [the public API](doors.md), [TiKV's client](pd-adapter.md), [real transactions, and moving out](banks.md), [any server answers](any-server.md), [an agent](agent.md), [telling a client why](rejections.md), [security](security.md), [three attacks](attacks.md), [sharing a process](sharing.md), [revocation](revocation.md), [revocations outlive the disks](register.md), [restored machines](snapshots.md) |
| between processes | [links](transport.md), [encoding](encoding.md), [where only TCP passes](fallback.md), [dead neighbours](dead-neighbours.md), [one dialer, and names](dialing.md) |
| overload | [a busy fleet recovers](busy-recovery.md), [shedding](overload.md), [a fleet that starts at once](crowds.md), [a storm of handshakes](handshakes.md), [renewals before crowds](admission.md), [throttling](pace.md), [fair shares and limits](fairness.md) |
| size | [the peak](peak.md), [ten times the size](scale.md) |
| checking | [the simulator](simulator.md), [its plots](plots.md), [the 10 s](promise.md), [its last dead ends](dead-ends.md), [the old client's tests](client-tests.md), [chaos](chaos.md), [real processes](process-tests.md), [tests in five minutes](quick-tests.md), [two tests on busy machines](busy-machines.md), [bugs in shells](shell-bugs.md), [ten bugs written blind](blind-bugs.md), [models](models.md), [checking the checker](checker.md), [an audit from outside](audit.md), [the promises, checked from outside](outside-check.md) |
| measuring | [the baseline](baseline.md), [generating load](load.md), [a backlog at the peak](backlog.md), [many machines](many-machines.md), [watching a cluster](observing.md), [who is busy, and who did what](activity.md), [one status type, and a viewer](one-status.md) |
| releases | [upgrades, and what a release keeps](upgrades.md) |
| the code | [seven layers, and the field's words](layout.md) |

## Words that have changed

Older entries use words that the code and the documents have since replaced with the field's own.

| older entries say | now |
|---|---|
| promise (of a lease) | grant; a promise is now only a guarantee |
| Hello | heartbeat |
| heir | successor |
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
