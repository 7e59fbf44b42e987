# The journal

The journal records why the oracle is built as it is: one entry for each decision, with what was tried and what failed.
It also has one entry for each [bug](#bugs). They are in `decisions/` and `bugs/`, and are indexed here by mechanism.

A decision's entry opens with its date, the problem, the choice and the figure that decided it. Entries keep the figures
and the words of their day, and say when they have been superseded. Most are of builds with three or five store members,
whose primaries answered from their leases. [docs/architecture.md](../docs/architecture.md) describes the oracle as it
is now, and defines its terms.

## Fourteen decisions that matter most

1. [The store confirms every request](bugs/leased-requests.md), because a paused clock can hide the end of a lease.
2. [The store has four or six members](decisions/four-members.md), so that one old disk loses nothing.
3. [The lease adapts](decisions/adaptive-lease.md) from 30 to 250 ms, so on quiet machines a dead server costs about 45 ms.
4. [Renewals have a path of their own](decisions/grants.md) in the store, so the store's other work does not delay a lease.
5. [A server is judged against the others](decisions/judging.md), so trouble that all servers share condemns none.
6. [A starting store member never trusts its disk](decisions/rejoining.md), because an old disk looks like a good one.
7. [Ceilings may not outrun the clock](decisions/horizon.md), so a restart can begin above all that lost entries allowed.
8. [The store waits while any process remembers more](decisions/witnesses.md), so old or empty disks cannot take over.
9. [Tenants move without a coordinator](decisions/transfers.md), so a crash leaves nothing to resume.
10. [A request is a UDP datagram](decisions/datagrams.md), at a third of the CPU of a gRPC stream.
11. [A client keeps one queue for each server](decisions/request-path.md), so load makes datagrams fuller, not more frequent.
12. [All retries come from one budget](decisions/retry-budget.md), so an outage draws a trickle and not a flood.
13. [Any server answers for any tenant](decisions/any-server.md), so HTTP and gRPC clients need no routing.
14. [A simulator runs the real logic](decisions/simulator.md) under faults from one seed, so every failure can be replayed.

## All decisions, by topic

A dagger (†) marks an entry that is superseded in part. Its opening says which part, and what replaced it.

### Leases and failover

- [Who decides that a server is dead](decisions/leases.md) †
- [From a lease of 3 s to one of 250 ms](decisions/failover.md) †
- [A lease that adapts](decisions/adaptive-lease.md) †
- [Failing over on evidence: closed connections, lost zones and slow links](decisions/quick-failover.md)
- [Where a failover's time goes](decisions/failover-timeline.md)
- [A quiet client fails over as quickly as a busy one](decisions/quiet-failovers.md)
- [A copy does not wait at a standby that is dead or slow](decisions/slow-standbys.md)
- [What a lease costs](decisions/lease-cost.md) †
- [A path of their own for renewals](decisions/grants.md) †
- [Half-broken members, and successors that fail](decisions/half-broken.md) †
- [Judging a server by its service](decisions/judging.md) †
- [A zone that falls silent](decisions/silent-zone.md)
- [Sick servers, resting servers, and the last one in reach](decisions/sick-and-resting-servers.md)

### The store

- [One append-only file as the disk](decisions/disk.md)
- [A member takes its room beforehand](decisions/room-beforehand.md)
- [One member may vote without its disk](decisions/diskless-voter.md)
- [The disk can ask for the whole log](decisions/log-from-memory.md)
- [A member that cannot save grants to servers that register later](decisions/later-servers.md)
- [How a member comes back](decisions/rejoining.md) †
- [A restart waits for no lease, and not for members that can add nothing](decisions/quick-restart.md)
- [A limit on how fast ceilings rise](decisions/horizon.md) †
- [Whom a starting member believes](decisions/witnesses.md)
- [Servers halt a store that has gone back](decisions/marks.md) †
- [Whether one history contains another](decisions/histories.md)
- [Which wrong answers after a loss no design can prevent](decisions/limits-of-recovery.md)
- [Changing the members](decisions/members.md) †
- [Four or six members](decisions/four-members.md) †
- [An odd store has a vacant seat](decisions/vacant-seat.md)
- [Whose clock to believe](decisions/store-time.md) †
- [Servers that share a member's clock](decisions/shared-clocks.md) †
- [A restart must not go by an old reading of a clock](decisions/stale-clocks.md)
- [When the leader or the whole store fails](decisions/store-failures.md) †
- [A restart of the store in a large fleet](decisions/fleet-restart.md) †
- [Restoring from a backup](decisions/restore.md) †
- [A restored cluster is a witness against the one that it replaced](decisions/successor-witness.md) †
- [A restore is compared by the lead that it gives each tenant](decisions/restore-leads.md)
- [Commands say whether their tenants existed](decisions/command-outcomes.md)
- [A control plane manages tenants through an agent](decisions/manage-by-http.md)
- [Rolling upgrades, and what a release keeps](decisions/upgrades.md)
- [This build serves only at cluster version 4 or later](decisions/version-floor.md)
- [Deleting the gates below cluster version 4](decisions/gates-below-the-floor.md)
- [Raising the floor to cluster version 5](decisions/floor-at-five.md)
- [One gate for all that is asked about tenants](decisions/gate-of-reads.md)
- [Evidence that is unread holds the command](decisions/unread-evidence.md)
- [A member does slow work outside its events](decisions/busy-members.md)
- [Votes wait for no disk, and a slow disk that is needed is skipped](decisions/slow-disks.md)
- [What can be done while no majority can save](decisions/without-a-save.md)
- [Why zones that fail in turn cost seconds](decisions/zones-in-turn.md)

### Moving tenants

- [Transfers without a coordinator](decisions/transfers.md) †
- [Planned changes carry a closing ceiling](decisions/closing-ceilings.md)
- [A failover carries a closing ceiling too](decisions/failover-ceilings.md)
- [The store is slow to follow clocks that jump](decisions/clock-jumps.md)
- [An incarnation proves itself with a secret](decisions/incarnation-secrets.md)
- [The bounds of all tenants' timestamps](decisions/bounds.md)
- [What transfers cost](decisions/transfer-figures.md) †
- [The balancer](decisions/placement.md) †
- [Fewer rules in the balancer](decisions/smaller.md) †
- [Sick servers, and one controller of shares](decisions/sick-servers.md)
- [Acting on a sick server sooner](decisions/acting-sooner.md)
- [Using a recovered server again, and the waits that remain](decisions/recovered-servers.md)
- [No dismissal while the rest have no room](decisions/no-room.md)
- [What the first changes since 0.3.0 gain, and what is left](decisions/first-gains.md)
- [What the second set of changes since 0.3.0 gains, and what is left](decisions/second-gains.md)
- [What the third set gains, and what is left](decisions/third-gains.md)
- [What the fourth set gains, and what release 0.4.0 leaves](decisions/fourth-gains.md)
- [Release 0.4.0 beside 0.3.0](decisions/release-figures.md)
- [How a tenant moves between cells](decisions/cells.md)
- [Callers follow tenants and restores](decisions/callers-follow.md)
- [Judging sick machines, and naming them in the status](decisions/judging-sickness.md)
- [Primaries follow their clients](decisions/primaries-follow-clients.md)
- [Deletions share a seal](decisions/shared-seals.md)
- [An advance belongs to its tenant](decisions/offsets.md) †
- [Commands in order, and of bounded size](decisions/commands.md) †
- [Commands that arrive late](decisions/late-commands.md) †
- [The store carries a command to its end](decisions/carried-commands.md)
- [A check still holds when its entry is applied](decisions/checks-hold-when-applied.md)
- [A cell takes over another's pasts before it stops asking that one](decisions/pasts.md)
- [A seal is confirmed to every member, and the leader sends its end](decisions/ending-seals.md)
- [A balancer that acts on what it knows, and settles](decisions/settling.md)
- [A cell that cannot be asked is lost, whatever was known of it](decisions/silent-cell-is-lost.md)
- [A link outlasts a return, a new authority and a cut](decisions/links-that-last.md)

### A request

- [Datagrams, TCP or gRPC](decisions/datagrams.md) †
- [The CPU that Go's monitor thread cost](decisions/sysmon.md)
- [One queue for each server](decisions/request-path.md) †
- [One retry budget, and one search](decisions/retry-budget.md) †
- [A slow path is not a queue](decisions/slow-paths.md) †
- [A client with no token is patient](decisions/patience.md)
- [Replies name the servers that have lost their groups](decisions/ousted-servers.md)
- [A quiet client fails over as quickly as a busy one](decisions/quiet-clients.md)
- [A quiet client dozes in a long outage, and paces its questions to the store](decisions/doze.md)
- [A client hurries only while its timeouts prove right](decisions/false-alarms.md)
- [One round trip for each hop of a forwarded call](decisions/end-to-end.md) (**superseded**)
- [A reply must be fresh](decisions/fresh-replies.md) (**superseded**)
- [Machines that are restored from a snapshot](decisions/snapshots.md) †
- [Three needless wake-ups, and why a full server stays dear](decisions/needless-wake-ups.md)

### Other clients

- [The public API](decisions/doors.md) †
- [Serving TiKV's client](decisions/pd-adapter.md) †
- [Any server answers for any tenant](decisions/any-server.md) †
- [An agent for other languages](decisions/agent.md) †
- [Fixed frames for the agent's callers](decisions/agent-frames.md)
- [The Go client's shell: calls that do not block, and cheaper ones that do](decisions/client-shell.md)
- [NextAbove, Recent and Validate are made of Next](decisions/snapshot-calls.md)
- [Libraries for C, C++, Rust and Java](decisions/libraries.md)
- [A public package for control planes](decisions/admin-package.md)
- [A detour for TiKV's client](decisions/detour.md) †
- [Slack for TiKV's client](decisions/pd-slack.md) †
- [Real transactions, and moving a tenant out](decisions/banks.md)
- [An agent knows its cluster in one place](decisions/agent-knows-one-cluster.md)
- [An agent does not remember its cluster across a restart](decisions/agent-remembers-no-cluster.md)

### Security

- [Certificates and tickets](decisions/security.md) †
- [Three attacks](decisions/attacks.md) †
- [Sharing connections, handshakes and memory](decisions/sharing.md) †
- [Revoking a key while the cluster runs](decisions/revocation.md) †
- [Revocations that outlive the store's disks](decisions/register.md)
- [A client believes the store above any server](decisions/verified-routes.md)
- [Telling a client why it is refused](decisions/rejections.md)
- [Safer defaults for what was called unfixable](decisions/safer-defaults.md)
- [When a client gives up a mark](decisions/marks-and-thieves.md)
- [A starting member hears the others through a relay](decisions/relayed-hearing.md)

### The network

- [Networks, certificates and input as people have them](decisions/field-faults.md)
- [Links that recover quickly](decisions/transport.md) †
- [The encoding of logs and messages](decisions/encoding.md) †
- [Serving where only TCP passes](decisions/fallback.md) †
- [Hedges for what a primary needs while its link is stuck](decisions/hedges.md)
- [Dead machines that block a socket](decisions/dead-neighbours.md)
- [One dialer, and few DNS lookups](decisions/dialing.md) †
- [One handshake for each client](decisions/one-handshake.md) †

### Overload

- [Shedding requests](decisions/overload.md) †
- [Shedding only floods](decisions/only-floods.md)
- [A false alarm must cost less than the call](decisions/cheap-false-alarms.md)
- [A flow that keeps losing datagrams moves to another source port](decisions/source-ports.md)
- [A flood of forwarded requests](decisions/forwarded-flood.md)
- [Fair shares of a group's counter](decisions/fairness.md)
- [Renewals before crowds of connections](decisions/admission.md) †
- [Servers shake a crowd's hands, and secrets outlast a restart](decisions/cold-start.md)
- [A crowd waits for busy members, and adds less work](decisions/crowds.md)
- [A fleet that starts at once](decisions/crowds.md) †
- [A storm of TLS handshakes](decisions/handshakes.md) †
- [Clients that slow down](decisions/pace.md) (**superseded**)
- [The overload that kept returning](decisions/returning-overload.md) †
- [A busy fleet recovers from an outage](decisions/busy-recovery.md) †
- [A process that is behind is not one whose UDP is blocked](decisions/behind-is-not-blocked.md)
- [What a client's remedies cost, and the tail at a weak server](decisions/clients-budget.md)
- [A budget for a large fleet's remedies](decisions/fleets-budget.md)
- [A budget for dismissals of running servers](decisions/one-budget.md)
- [A limited tenant's backlog is served in portions](decisions/portions.md)

### Measuring and watching

- [The baseline](decisions/baseline.md)
- [How the load is generated](decisions/load.md) †
- [The roofline of a request](decisions/roofline.md)
- [A server reads in turns, and its rounds overlap](decisions/server-cycle.md)
- [Callers wake each other, and what is left of a server's tail](decisions/wake-ups.md)
- [A member gathers a large fleet's early rounds](decisions/gathered-rounds.md)
- [A request costs little more than its packets](decisions/request-cost.md)
- [The usual wait is made of wake-ups](decisions/usual-wait.md)
- [The phases of a call, and locks that slept](decisions/phases.md)
- [Every near member gathers, and full rounds overlap](decisions/all-gatherers.md)
- [What an idle fleet costs](decisions/idle.md)
- [Idle servers rest](decisions/rests.md)
- [A generator that can load the servers](decisions/raw-generator.md)
- [Zones on one machine](decisions/zones-on-one-machine.md)
- [Checking a run on many machines](decisions/many-machines.md)
- [The first runs at the peak](decisions/peak.md) (**superseded**)
- [Ten times the size](decisions/scale.md) †
- [The store's work follows what changes](decisions/catalog-at-scale.md)
- [A thousand real servers, and commands that do not wait for them all](decisions/thousand-servers.md)
- [A large fleet keeps its pace in trouble](decisions/least-rest.md)
- [A member's step follows what it changes, and servers share entries](decisions/members-steps.md)
- [Six members and a thousand real servers](decisions/largest-fleet.md)
- [An independent check of rests, the committee and the restart's rules](decisions/rests-check.md)
- [Cells may have IDs in common, and no caller of both is served those](decisions/common-ids.md)
- [An independent check of cells](decisions/cells-check.md)
- [An independent check of release 0.4.0](decisions/release-check.md)
- [Tenants are kept in a packed table that never changes](decisions/packed-owners.md)
- [Creations and deletions share entries, and scan nothing](decisions/churn.md)
- [A deleted tenant's offset never expires](decisions/expiry.md)
- [A deleted tenant's offset is archived, and frees its place](decisions/archived-offsets.md)
- [What thousands of groups on a server cost](decisions/many-groups.md)
- [What limits a backlog at the peak](decisions/backlog.md) †
- [The peak, with leased forwarding](decisions/peak-again.md) †
- [The peak and the target, on many machines](decisions/target.md)
- [Where the time goes, at the peak](decisions/where-the-time-goes.md)
- [Watching a cluster without slowing it](decisions/observing.md) †
- [Who is busy, and who did what](decisions/activity.md) †
- [Why a tenant was slow, days later](decisions/slowdowns.md)
- [One status type, and a role that only reads it](decisions/one-status.md) †
- [Less code between the operator and the store](decisions/operator-code.md)
- [Looking at millions of tenants](decisions/looking.md)
- [What the rules of cluster version 3 cost](decisions/cost-of-version-3.md)
- [Figures of earlier builds](earlier-figures.md)
- [What the fixes after 0.2.0 cost](decisions/cost-of-fixes.md)
- [The peak on many machines, without needless moves](decisions/peak-without-moves.md)
- [The two cases that broke the 10 s, at cluster version 6](decisions/limits-on-many-machines.md)

### Checking

- [Which promises of 0.3.0 and 0.4.0 hold again](decisions/promises-of-0.4.0.md)
- [Models of the protocols](decisions/models.md) †
- [The simulator, and what it first found](decisions/simulator.md) †
- [The 10 s, as the promise words it](decisions/promise.md) †
- [Scripted mishaps in the simulator](decisions/plots.md)
- [Finding a planted bug again, and what a seed costs](decisions/siblings.md)
- [Planted bugs are markers, and share one build](decisions/markers.md)
- [What seeded runs judge, and what they excuse](decisions/judges-of-seeded-runs.md)
- [The last misses of the 10 s](decisions/dead-ends.md)
- [Ten more misses, and their seven causes](decisions/last-misses.md)
- [Tests with real processes](decisions/process-tests.md) †
- [Real processes, broken under load](decisions/chaos.md) †
- [Bugs in the code that does I/O](decisions/shell-bugs.md) †
- [Ten bugs written without seeing the tests](decisions/blind-bugs.md)
- [Checking the checker](decisions/checker.md)
- [Loosened tests, and what the judges excuse](decisions/excuses.md)
- [Independent checks, build by build](decisions/audit.md) †
- [An independent check of the fixes to recovery](decisions/recovery-check.md)
- [An independent check of busy servers](decisions/busy-check.md)
- [An independent check of quick restarts and blanket raises](decisions/restart-check.md)
- [The promises, checked from outside](decisions/outside-check.md) †
- [What the outside check excuses, and what CI leaves out](decisions/strict-judges.md)
- [The simulator's judge decides when a hung disk is no excuse](decisions/hung-disk-judge.md)
- [Leads that 0.3.0 leaves untried](decisions/leads-left.md)
- [Leads that the fixes under cluster version 6 left](decisions/leads-after-version-6.md)

### The code and its tests

- [A Helm chart, tested on a real control plane](decisions/helm-chart.md)
- [Seven layers, and the field's words](decisions/layout.md)
- [Less machinery in the network, the keys and the server](decisions/smaller-network.md)
- [One form for each thing in the store's cores](decisions/one-form.md)
- [Switching off the rules of the store and the server](decisions/rules-off.md)
- [Keeping the old client's tests](decisions/client-tests.md) †
- [Tests in five minutes](decisions/quick-tests.md) †
- [One queue for all of CI](decisions/one-queue.md)
- [The store is several packages](decisions/store-packages.md)
- [The catalog, the shells and the transport are split, and one function decides a restart](decisions/splits.md)
- [Tests in folders by subject, and one meaning for each word](decisions/tests-by-subject.md)
- [Two tests that failed on busy machines](decisions/busy-machines.md)
- [Changes before the first release](before-the-first-release.md)

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix and its cost, and the test. *The review* is the
independent search for bugs in commit e69f4ed, which also gathered those that the documents admitted. Each list is
roughly worst first. A bug is fixed unless it is marked. **Open** means that all or part of it is not fixed yet, and
**limit** that what is left of it no design can fix. Both kinds, tests aside, are among the
[known issues](../docs/known-issues.md).

### Leases, failovers and claims

- [A paused host sent a Go client's timestamps back](bugs/leased-requests.md)
- [Servers that were all far from the store were revoked in turn](bugs/far-servers-revoked-in-turn.md) (**open** in part)
- [A primary that was deaf to the store was never replaced, if all servers were far](bugs/deaf-far-primary.md)
- [Servers that were a second from the store forwarded nothing](bugs/servers-a-second-away.md)
- [A group never reached its one healthy server while other primaries failed in turn](bugs/primaries-fail-in-turn.md)
- [A woken server's replies made quiet clients wait out the next failover](bugs/stall-taken-for-a-queue.md)
- [A few milliseconds of patience held up a backlog for seconds](bugs/patience-held-up-a-backlog.md)
- [A client's own dials kept its one server from becoming its relay](bugs/own-dials-kept-a-relay-away.md)
- [One reply that the network had held back was taken for a queue](bugs/overtaken-reply-taken-for-a-queue.md)
- [A server that restarted at once still cost a whole long lease](bugs/restarted-server-cost-a-long-lease.md)
- [A group stayed without a primary for as long as other servers kept starting](bugs/vacant-while-the-fleet-starts.md)
- [A failover was late while starved members moved groups](bugs/failover-amid-moves.md)
- [A lost era with a higher number stopped every failover](bugs/lost-era-stopped-failovers.md)
- [Uneven grants kept a primary that could not raise its ceilings](bugs/uneven-grants-hid-a-useless-primary.md)
- [A restart and two failing primaries took over 10 s](bugs/claim-behind-a-stuck-view.md)
- [Late copies of a dead member's grants put off a restart](bugs/late-grants-heard.md)
- [A command that began before the upgrade said that its own tenant had existed](bugs/outcome-across-finalize.md)
- [A delete that spanned the end of an upgrade gave no bound](bugs/delete-across-finalize.md)
- [A standby claimed a group too late after a restart and two failing primaries](bugs/late-claims.md)
- [A client of streams alone sent a datagram, and crashed its process](bugs/probe-without-a-socket.md)
- [A client never asked the only standby in its reach](bugs/skipped-standby.md)
- [Just after a failover, a call was not sent to its primary for 200 ms](bugs/first-request-held-back.md)
- [A stall spoiled the election for which a failover waited](bugs/spoiled-elections.md)
- [A claim waited for a primary that completed no round](bugs/claim-waits-for-a-leaseless-primary.md)
- [A lease too short for the network hid a lossy primary](bugs/short-lease-hides-a-lossy-primary.md)
- [One member's broken link held back a standby's claim for a whole lease](bugs/claim-held-by-one-member.md)
- [A standby that kept registering anew never finished its wait to claim a group](bugs/claim-wait-begins-again.md)
- [Overloaded servers were revoked by the hundred, and one server got their groups](bugs/revocation-storm.md)
- [A server that was too slow for its share kept it, unless it failed twice](bugs/slow-server-kept-its-share.md)
- [A lossy server was now and then replaced late, or given groups again](bugs/lossy-server-kept.md)
- [The only server in reach was revoked again and again for its poor link](bugs/poor-server-never-claims.md)
- [A few lost packets let a standby claim from a busy primary](bugs/claims-against-a-busy-server.md)
- [Members' brief stalls added up, and put off a failover](bugs/stalls-added-up.md)
- [A long lease does not ride out every stall](bugs/long-lease-is-cut.md) (**limit**)
- [A standby that nobody heard took groups from a working primary](bugs/claim-by-a-mute-standby.md)
- [Hidden forwarders claimed a very busy tenant's group from the one healthy primary](bugs/claims-by-hidden-forwarders.md)
- [A quiet server's repeated requests excused its bad link](bugs/quiet-lossy-server.md)
- [Two failovers under a long lease were slower than they had to be](bugs/slow-long-lease.md)
- [Clients on many islands starved, because claims were not fair](bugs/unfair-claims.md) (**open** for very many or far ones)
- [A client was late if a second process answered at its primary's address](bugs/second-process-at-a-primarys-address.md)
- [A primary whose grants all came too late was never replaced, if all servers were far](bugs/far-primary-with-late-grants.md)
- [A server that had stalled for 18 ms inherited no group, two leases later](bugs/slow-recovery-from-a-stall.md)
- [A very far server took its long path for congestion, and claimed too late](bugs/far-server-taken-for-congested.md)
- [A primary that woke only for moments kept its groups under a long lease](bugs/woke-for-a-moment.md)
- [One of many troubled servers was dismissed as if it had died alone](bugs/short-lease-among-troubled.md)
- [Jitter alone moved tenants](bugs/jitter-moves-tenants.md)
- [The bound `min` stood still behind a resting primary](bugs/min-stands-still.md)
- [The only server in reach never served if it kept pausing](bugs/pausing-server-never-claims.md)
- [With a zone down, a member's reboot costs 2.2 s](bugs/reboot-beside-a-lost-zone.md) (**open**)
- [A server that kept stalling counted as well once it rested](bugs/resting-server-seems-well.md)
- [Stalls that all servers shared moved groups](bugs/shared-stalls-move-groups.md) (**open** in part)
- [A drain or a restore gave groups to a sick server](bugs/sick-server-is-given-groups.md)
- [Short stalls made a nearly idle server keep new callers out](bugs/stalls-kept-newcomers-out.md)
- [A large fleet rested in step after a command](bugs/resting-in-step-after-a-command.md)
- [An idle server's own renewal undid its rousing](bugs/resting-server-undid-its-rousing.md)
- [Chance gave quiet tenants a home](bugs/chance-gave-tenants-a-home.md)
- [One slow process held sealed tenants, with no deadline (RV3)](bugs/slow-member-holds-seals.md)
- [A leader on a lossy link can last for 7 s, if every disk is slow](bugs/lossy-leader-lasts-by-chance.md)
- [While a member was dead, another's slow clock slowed failovers](bugs/crawling-clock-slowed-failovers.md)
- [A silent member shortened the wait for another zone's servers](bugs/silent-member-of-another-zone.md)
- [A change that reached every server late dismissed its primaries](bugs/slow-change-dismisses-its-primaries.md) (**open** in part)
- [A primary behind a slow link kept its groups if the members stalled now and then](bugs/slow-link-beside-stalling-members.md)
- [Servers were dismissed for stalls in the start of a large fleet](bugs/start-of-a-large-fleet-looks-sick.md)
- [A fleet that was always strained never followed its clients](bugs/strained-fleet-never-follows.md)

### Elections, restarts and the members of the store

- [After small commands on large groups, a blackout lasted 19 s](bugs/replay-was-estimated.md)
- [One old disk undid commands and sent timestamps back](bugs/old-disk-lost-entries.md) (**limit**)
- [Old copies of directories were trusted if no server had its file](bugs/copies-without-a-witness.md) (**limit** in part)
- [An old copy passed for the original if it was put back over it](bugs/copy-over-its-original.md)
- [A server that had been down vouched for old copies](bugs/stale-server-vouched-for-copies.md)
- [Marks that showed copies to be old vouched for them](bugs/later-marks-vouched-for-copies.md)
- [An advance was confirmed before any server had saved it](bugs/advance-was-in-no-file.md)
- [A save that failed counted toward an advance](bugs/failed-save-counted.md)
- [Removing a member declared its disk destroyed](bugs/removal-assumed-a-disk-destroyed.md)
- [A restart counted members whose logs it had not compared](bugs/restart-compared-too-little.md)
- [A late call for votes added up two forgotten votes](bugs/vote-from-an-earlier-life.md)
- [Two restarts took one era, and a member kept another catalog](bugs/two-restarts-in-one-era.md)
- [A server's incarnation outlived a restart that lost entries](bugs/incarnation-outlived-its-era.md)
- [A far member did not join after a blackout](bugs/far-member-never-joins.md)
- [No read ended while disks were slow or full](bugs/reads-behind-uncommitted-entries.md)
- [A command that could not be saved stopped clients under TLS](bugs/reads-behind-a-stuck-command.md)
- [A large entry stopped reads while disks were full](bugs/reads-behind-a-large-entry.md)
- [Overruling an empty member could lock it out for ten minutes](bugs/overruled-member-locked-out.md)
- [A leader that gets no entry across was never replaced](bugs/stalled-leader.md)
- [A slow snapshot deposed one leader after another](bugs/endless-elections.md)
- [Nothing was committed while the leader's snapshots were lost](bugs/lost-snapshots.md)
- [A member that had missed the forming of the cluster kept a wiped one from restarting the
  store](bugs/missed-forming.md)
- [A store never restarted if only a wiped member knew of the last restart](bugs/only-the-wiped-member-knew.md)
- [A server that ran in a lost era never served again](bugs/server-in-a-lost-era.md)
- [One empty disk stopped an even store](bugs/empty-disk-stopped-an-even-store.md) (**limit**)
- [An odd store waited though a majority had never stopped](bugs/needless-wait-of-an-odd-store.md)
- [A member that could not reach its own address served no HTTP or gRPC caller](bugs/member-without-its-own-address.md)
- [A repeat of a change of members ignored a further destroyed disk](bugs/destroyed-in-a-repeat.md)
- [A member that kept stalling kept a restart from beginning](bugs/stalls-put-off-a-restart.md)
- [A member that kept restarting hid a primary that could confirm nothing](bugs/restarting-member-hid-a-forgotten-primary.md)
- [A deaf member passed for a far one, and slowed a restart](bugs/deaf-member-passed-for-a-far-one.md)
- [Adding a removed member again cost every server its groups](bugs/returning-member.md)
- [Nothing failed over if the store's members were far apart](bugs/far-members.md) (**open**)
- [The store kept electing on links that were late, thin or had jitter](bugs/elections-on-poor-links.md)
- [Several members sent their copies over one thin link](bugs/copies-on-a-thin-link.md) (**open**)
- [One stuck link kept a restarted member from rejoining](bugs/stuck-link-held-up-a-join.md)
- [A member stalled while it passed on a large log](bugs/relayed-log.md)
- [Small datagrams hid the loss of members' heartbeats](bugs/small-datagrams-hid-lost-heartbeats.md)
- [A far member did not stand in for a near one that was of no use](bugs/useless-near-member.md)
- [A member that had followed a second store refused the same append for ever](bugs/endless-appends.md)
- [A client stayed at a dead member that its list named twice](bugs/member-named-twice.md)
- [A member with an old command line could not rejoin a store of two](bugs/old-peers-in-a-store-of-two.md)
- [`tso member overrule` missed the member that it named](bugs/overrule-missed-its-member.md)
- [Jitter deposed a leader that was committing](bugs/jitter-bars-the-leader.md)
- [Slow links made busy members send each other more](bugs/slow-links-multiply-messages.md) (**open**)
- [In a chaos run, the waiting callers held up the network](bugs/callers-held-up-the-network.md)
- [Every command had a field that members of 0.4.0 do not know](bugs/empty-list-in-every-command.md)
- [A successor with a backlog dropped the leader's handover](bugs/handover-dropped-behind-a-backlog.md)
- [A large command stalls the store on thin links](bugs/large-command-blocks-thin-links.md) (**open** in part)
- [Large commands and snapshots held members up until they lost their leader](bugs/large-commands-depose-the-leader.md)
- [Members that were short of CPU kept no leader](bugs/starved-members-keep-no-leader.md) (**open** in part)

### Full, slow and failing disks

- [A copy, or a long run of commands, took a member's room](bugs/room-was-not-the-members-own.md)
- [Members confirmed commands into deleted files](bugs/saves-into-deleted-files.md)
- [Keeping and mending logs took a member's room, and displaced a true log](bugs/kept-logs-did-harm.md)
- [A full volume failed saves, though the member had taken its room](bugs/room-had-two-owners.md)
- [A server never tried a failed save of its file again](bugs/server-file-not-retried.md)
- [A record whose sync had failed could be read by the next process](bugs/failed-sync-left-its-record.md)
- [`tso status` said "All is well" while a member could not save](bugs/status-hid-a-full-disk.md)
- [`tso status` said "All is well" while most clocks were an hour ahead](bugs/status-hid-wrong-clocks.md)
- [Restarting a member while disks were full stopped all service](bugs/restart-on-full-disks.md)
- [While half of the disks were full, a member that started counted as dead](bugs/starts-on-full-disks.md) (**open** in part)
- [A member with a full disk granted to no server that registered later](bugs/full-disk-and-later-servers.md) (**open** in part)
- [A moment's room on a full disk kept its member behind for hours](bugs/moment-of-room-on-a-full-disk.md)
- [A member that had withdrawn suspected no server](bugs/provisional-member-suspected-nobody.md)
- [A member withdrew for its disk though one server needed it](bugs/withdrawal-miscounted-servers.md)
- [A member with a full disk suspected no server that registered later](bugs/full-member-suspected-no-later-server.md)
- [A provisional member's grants never count for a later server that is cut off](bugs/provisional-grants-never-count.md) (**open**)
- [A transfer that is under way when the store stops saving leaves its tenants unserved](bugs/transfer-sealed-when-saves-stop.md) (**open**)
- [An odd store's restart waits for a member that has started on a full disk](bugs/odd-restart-awaits-a-full-member.md)
- [A little room on a provisional member's disk stops all service](bugs/provisional-member-falls-back.md)
- [A death just as a member withdraws for its disk stops all service](bugs/death-during-a-withdrawal.md)
- [A member that started on a nearly full disk stopped all service](bugs/disk-filled-in-a-restart.md)
- [A second disk that hangs during a restart stops all service](bugs/second-disk-hangs-in-a-restart.md) (**open**)
- [So did a removal that could not be saved, if another member was dead](bugs/stuck-removal-and-a-dead-member.md) (**open** in part)
- [A removal that full disks held up took effect later, and stopped all service](bugs/removal-that-took-effect-late.md)
- [A slow path to the store stopped service for good](bugs/slow-store.md)
- [A new store waited for a member with a hung disk](bugs/name-on-a-hung-disk.md)
- [On slow disks, hasty elections kept a failover from ending](bugs/hasty-elections.md) (**open**)
- [A leader with a somewhat slow disk kept the lead](bugs/somewhat-slow-leader.md)
- [One slow disk kept the store from electing a leader](bugs/slow-voter.md) (**open**)
- [No tenant was called unknown while full disks left no leader](bugs/unknown-without-a-leader.md)
- [One failed disk and a lost zone stopped every failover](bugs/failed-disk-and-lost-zone.md)
- [A disk was written off by a record that was never committed](bugs/written-off-too-early.md) (**open**)
- [A new disk was written off in place of the failed one](bugs/new-disk-written-off.md)
- [A disk that was slow before it hung was recorded late](bugs/slow-then-hung-disk.md)
- [A disk that failed before an upgrade was finalized was never recorded](bugs/failed-before-finalize.md)
- [A diskless member counted as having saved a change of members](bugs/diskless-member-saved.md)
- [A zone's loss just after a failed disk's record keeps a restart waiting](bugs/zone-lost-just-after-a-record.md) (**open**)
- [The store did not restart while TCP was later than UDP](bugs/restart-behind-late-tcp.md)
- [Two somewhat slow disks stopped every change of members](bugs/slow-disks-stopped-changes.md)
- [A member whose log could not be read exited at every start](bugs/unreadable-log.md)
- [A member does not start on a disk that has become read-only](bugs/read-only-disk.md)
- [A member that could not save said that it was ready](bugs/ready-with-a-full-disk.md)
- [No tenant is called unknown while full disks leave no leader](bugs/unknown-tenant-without-a-leader.md)
- [Large batches ran out while the store could not save (RE3)](bugs/batches-run-out.md)
- [The record of a failed disk outlived its need](bugs/diskless-record-outlives-its-need.md) (**open** in part)
- [A member could overstate the room on its volume](bugs/free-room-in-the-wrong-unit.md)
- [Concurrent creates passed the check for room](bugs/sharers-unchecked.md)
- [A call for an unknown tenant hung while the store could not save (RE11)](bugs/unknown-tenant-hangs.md) (**open** in part)
- [One slow disk made the loss of the leader's zone cost 18 s](bugs/slow-disk-delayed-a-zones-failover.md)
- [A disk that was only slow kept a majority from restarting](bugs/slow-disk-held-up-a-restart.md)
- [Slow disks on busy machines could miss the 10 s](bugs/slow-disks-and-stalls-delayed-restarts.md)
- [Nothing said that no majority could save (RE4)](bugs/status-hid-a-store-that-cannot-save.md)

### Real time

- [A creation took the lead of tenants that had just been deleted](bugs/mass-deletion-lead.md)
- [The first servers to answer decided the time of a restart](bugs/first-clocks-decide.md)
- [Two clocks that were fast in turn dragged timestamps ahead](bugs/fast-clocks-in-turn.md)
- [Two fast clocks of six dragged a restart ahead](bugs/two-fast-clocks-of-six.md)
- [The leader's monotonic clock moved the horizon](bugs/monotonic-clock-moved-the-horizon.md)
- [One slow wall clock held back a bare majority](bugs/slow-clock-held-back-a-bare-majority.md)
- [One member's grant could set timestamps behind real time](bugs/time-from-one-grant.md)
- [A server's stolen key sent an honest successor back](bugs/false-closing-report.md)
- [A failover jumped by seconds after a member's short silence](bugs/jump-after-a-silent-member.md)
- [A failover jumped by seconds because one member's disk was slow](bugs/jump-after-a-slow-release.md)
- [A restored member never learned what some servers took](bugs/jump-after-a-restored-member.md)
- [A failover jumped by seconds while a member's heartbeats moved to TCP](bugs/jump-while-heartbeats-move.md)
- [The servers' votes put the store's time ahead by their round trip](bugs/servers-votes-ran-ahead.md)
- [A replacement removed a healthy member, though a failed disk would keep it from finishing](bugs/replacement-beside-a-failed-disk.md)
- [Brief stalls hid that a primary could not raise its ceilings](bugs/stalls-hid-lost-raises.md)
- [An empty disk asked only one member for the log that a restart needed](bugs/empty-disk-asked-one-member.md)
- [A member's room ignored the tenants that a small command had made](bugs/room-ignored-a-large-init.md)
- [A passing I/O error cost a member its room for good](bugs/passing-error-cost-the-room.md)
- [A member that reached no server gave no bounds](bugs/bounds-at-a-member-without-servers.md)
- [A replacement that had timed out shrank the store later](bugs/half-done-replacement-shrinks.md)
- [Under TLS, a member that restarts beside a cut link stopped a bare majority](bugs/revoked-keys-take-no-detour.md)
- [One clock that was under a second slow held every timestamp back](bugs/slightly-slow-clock.md)
- [Seeded runs judged less than was promised](bugs/weak-judges.md)
- [Seeded runs excused more than the promises do](bugs/wide-excuses.md) (**open** in part)
- [Members with slow disks split the vote again and again](bugs/crossed-pre-votes.md)
- [Each new primary gave greedy tenants a whole budget](bugs/new-budget-at-each-handover.md)
- [A link's new key looked like its server's death](bugs/new-key-looked-like-a-death.md)
- [A lossy leader kept a group vacant until the 10 s were over](bugs/lossy-leader-kept-a-group-vacant.md)
- [Clocks that jumped dragged every tenant ahead](bugs/clocks-that-jumped.md) (**limit**)
- [One member's history defeated the rule against jumps](bugs/jumps-in-turn.md)
- [A server took an old time from grants](bugs/old-time-from-grants.md)
- [One primary's stall cost the next its lease](bugs/second-stall.md)
- [Timestamps lagged when ceilings were raised late](bugs/lag-after-a-cut.md) (**limit**)
- [A leader on slow disks was deposed for a save that had ended](bugs/leader-judged-by-a-past-save.md)
- [Timestamps stayed behind for a moment after the store could save again (J58, RE12)](bugs/lag-outlasts-its-cause.md)
- [One member whose clock raced set timestamps ahead](bugs/racing-clock-set-the-time.md)
- [A member that started under slow clocks kept their time](bugs/started-under-slow-clocks.md) (**open** in part)
- [A raise seemed a minute old, so a new server made its callers wait 3 s](bugs/raise-aged-by-two-clocks.md)
- [A dead member and a crawling or racing clock left no leader](bugs/clock-rate-left-no-leader.md)
- [A restart waited for as long as two clocks differed](bugs/restart-waited-for-clocks.md) (**limit**)
- [The balancer stopped after the clocks were set back](bugs/balancer-waited-for-clocks.md)
- [A slow leader of three votes for a dead member's clock](bugs/slow-leader-voted-for-a-dead-member.md)
- [A member that restarted followed a wrong jump, or doubted a right one](bugs/jump-forgotten-by-a-restart.md)
- [Greedy tenants that keep moving put their neighbours ahead](bugs/moves-renew-greed.md)
- [A primary whose raises were lost fell behind real time (J52)](bugs/lost-raises-held-time-back.md)

### Copied memory

- [A restored machine drew the same random numbers again](bugs/restored-random-numbers.md) (**limit**)
- [A server that was restored from a snapshot of its memory repeated values](bugs/restored-server.md)
- [A store member that is restored from a snapshot of its memory](bugs/restored-member.md) (**limit**)
- [A restored leader that had forgotten every server's revocation stopped all service](bugs/restored-leader-proposes-nothing.md)
- [A restored server could stay out of service](bugs/restored-server-never-served.md)
- [Late grants of a member's earlier start kept a primary from ever serving](bugs/late-grants-of-an-earlier-start.md)
- [A mark of a lost command expired](bugs/marks-expired.md)
- [A restart misjudged its witnesses' marks](bugs/restart-misjudged-marks.md)
- [The store gave bounds that it did not know](bugs/bounds-guessed.md)
- [A member went on from old memory though its kernel knew of the snapshot](bugs/resumed-member-ignored-the-notice.md)
- [A cloned member cost a server its incarnation twice within a minute](bugs/cloned-member-costs-a-second-registration.md)

### Backups and restores

- [A restore that was repeated while under way was refused](bugs/repeated-restore-trimmed-twice.md)
- [A restore that waited for clocks held up every other command](bugs/restore-blocked-the-queue.md)
- [A restore was refused when the list of revoked keys was full](bugs/restore-with-a-full-list.md)
- [The guide chose between a disk and a backup by their dates](bugs/guide-chose-a-backup-by-date.md)
- [A restore missed an old cluster that was far away](bugs/far-old-cluster.md)
- [A backup replaced a better one](bugs/backup-replaced.md)
- [A second `tso init` sent timestamps back](bugs/second-init.md) (**limit**)
- [A second restore of one file went back](bugs/second-restore.md)
- [A second restore, from another backup, went back](bugs/second-restore-from-another-file.md)
- [The value that a restore printed was too low after wrong clocks](bugs/second-restore-after-wrong-clocks.md)
- [A backup from the future, restored twice, repeated timestamps](bugs/future-backup-restored-twice.md) (**limit**)
- [A restore after fast clocks capped an offset, and its tenant went back](bugs/restore-capped-an-offset.md)
- [A restore that is told something false goes back](bugs/restore-assumptions.md) (**limit**)
- [A delete in a store without groups gave a false bound, or undid `init` or `restore`](bugs/delete-before-restore.md)
- [A restore let the balancer undo a split](bugs/restore-forgot-a-split.md)
- [With half of the disks full, restarting the other members stopped backups](bugs/no-backup-from-provisional-members.md)
- [An old list of addresses stopped working after a restore](bugs/old-list-after-a-restore.md)
- [Repeats of `init` kept every other command out](bugs/repeated-init.md)
- [A restore never finished while the leader kept changing](bugs/restore-waits-afresh.md)
- [A backup of four million tenants could not be restored](bugs/largest-restore.md)
- [A restore undid drains, and moved pinned groups](bugs/backup-lacked-drains.md)
- [A backup that was taken under fast clocks could not be restored](bugs/future-backup.md)
- [A restore advised a value that no restore takes](bugs/restore-advised-too-high-a-value.md)
- [A log or a backup of a later term overwrote the only copy of a command](bugs/later-term-overwrote-the-only-copy.md)
- [A backup waited for a disk past its timeout](bugs/backup-ignored-its-timeout.md)
- [A restore by the guide sent tenants back, since its sums disagreed](bugs/restore-sums-disagreed.md)
- [A dry run passed a restore that the store would refuse](bugs/dry-run-passed-a-refused-restore.md)
- [`admin.Restore`'s own refusals matched no documented error](bugs/restore-refusals-had-no-kind.md)
- [A restore and a second init disregarded their own servers' files](bugs/servers-files-ignored.md)
- [A replaced cluster served again through servers that remembered its successor](bugs/old-volumes-served-again.md)
- [A replaced cluster served on within its successor's reach](bugs/replaced-cluster-served-on.md)
- [A drill kept calling the live cluster's drained servers](bugs/drill-called-live-servers.md)
- [A replaced cluster served on, if it was called under another generation's name](bugs/restore-halted-only-two-generations.md)
- [A restore went ahead beside a cluster that 0.2.0 had restored](bugs/restore-missed-a-released-cluster.md) (**limit** in part)
- [A restore did not look at a site that its backup had forgotten](bugs/restore-skipped-a-forgotten-site.md)
- [A repeated restore took an old receipt for another restore](bugs/repeated-restore-saw-another.md)
- [The restore of a drill's backup left the live cluster free to return](bugs/drills-backup-restored-for-real.md)
- [A replaced store served on if only a minority heard its successor](bugs/minority-heard-the-successor.md)
- [A restore that was said to be refused took effect](bugs/restore-called-off-too-late.md)
- [A restore took effect because its cancellation was lost](bugs/restore-outlived-its-command.md)
- [A restore did not say that it had left no receipt](bugs/missing-receipt-went-unsaid.md)
- [Two restores at once lost the receipt of the one that took effect](bugs/restores-at-once-lost-a-receipt.md)
- [A declared advance was not covered, if the backup was of a restore that had missed it](bugs/restored-cluster-vouched-for-its-gap.md)
- [A repeated `tso member overrule` set aside the servers' files](bugs/overrule-had-two-meanings.md)
- [To repeat `tso member overrule`, as its message advises, lost an advance](bugs/repeated-overrule-hid-a-log.md)
- [An original's later entry cast no doubt on old copies until it was applied](bugs/unapplied-entry-cast-no-doubt.md)
- [A command was confirmed before any server had saved it](bugs/command-was-in-no-file.md)
- [A store that had gone back called a lost tenant unknown](bugs/unknown-without-a-mark.md)
- [Later marks still vouched for old copies](bugs/marks-beside-a-later-log.md)
- [Servers vouched for copies that a member's log showed to be old](bugs/later-log-did-not-count-against-copies.md)
- [True copies of a stopped store waited, if two of them lagged](bugs/lagging-copies-stopped-a-move.md)
- [An empty member ended the wait on old copies](bugs/empty-member-outran-the-doubt.md)
- [Tests starved their stores on a slow host](bugs/tests-starved-on-a-slow-host.md)
- [A copy that was made under 0.2.0 passed for an original](bugs/copies-from-before-an-upgrade.md) (**limit** in part)
- [A refused restore took effect after its members were paused](bugs/restore-outlived-its-deadline.md)
- [A restore passed over a cluster that had forgotten its ancestors](bugs/restore-believed-a-partial-ancestry.md)
- [A zone that was moved by copying could not stand in for one that failed](bugs/moved-zone-completed-no-majority.md) (**open**)
- [Directories that were moved after a rollback still counted as copies](bugs/origin-outlived-a-rollback.md) (**open**)
- [A restore went ahead when it could not tell, or after its command had died](bugs/undecided-look.md)
- [A restore did not ask a cell that its backup had as removed](bugs/relinked-cell.md)
- [A restore held a receipt that named a running cluster](bugs/receipt-named-a-running-cluster.md) (**limit** in part)
- [A drill served callers that had learned its ID before the restore](bugs/empty-cluster-gave-its-id-away.md)
- [One silent machine kept a restore from seeing the old cluster](bugs/silent-member-hid-the-old-cluster.md)
- [A backup from a pipe skipped the operator's notes and receipts](bugs/backup-from-a-pipe.md)
- [A comment swallowed the rest of a list of advances](bugs/comment-swallowed-advances.md)
- [A file from fast clocks made a server a witness against its own cluster](bugs/file-from-fast-clocks-was-a-witness.md)
- [A forgotten advance went back, though the operator's machine had made it](bugs/forgotten-advance.md)
- [A restore's dry run passed where the restore was refused](bugs/restore-dry-run-passed.md)
- [Older callers could still restore without a go-ahead](bugs/restore-without-a-go-ahead.md)
- [A long list of revoked keys silenced every server's file](bugs/revoked-keys-silenced-the-files.md)
- [The status named no copy while the store waited on three old ones](bugs/status-hides-old-copies.md)
- [Running callers do not follow a third restore of the first backup](bugs/third-restore-is-not-followed.md) (**open**)
- [The libraries said "do not retry" during a restore](bugs/wrong-cluster-during-a-restore.md)
- [A restore's dry run passed beside witnesses, or with no server](bugs/dry-run-passes-without-servers.md)
- [A restore did not wait for the files of servers that were heard before the store formed](bugs/witness-is-forgotten-before-the-store-forms.md)

### Several cells

- [More holes in returns and restores of cells](bugs/more-holes-in-returns-and-restores.md) (**open**)
- [An agent answered under the ID of a cell that it lacked](bugs/agent-answered-for-any-linked-cell.md)
- [An arrival waited for clocks that had been set back](bugs/arrival-after-step.md)
- [A backup from before the first link brings back tenants that have left](bugs/backup-from-before-the-link.md) (**limit**)
- [A cell was its own namesake](bugs/cell-was-its-own-namesake.md)
- [One cut link between two cells' leaders strands tenants in transfer](bugs/cut-between-cells-leaders.md)
- [A tenant that has left waits while its destination is down](bugs/dead-destination-strands-tenants.md) (**limit**)
- [First calls for a dead cell's tenants held up a healthy cell's](bugs/first-calls-filled-the-connection.md)
- [A restore brought back a tenant whose ID another cell had taken](bugs/forgotten-deletion.md)
- [A restore's advance did not cover a lost tenant in another cell](bugs/forgotten-elsewhere.md)
- [A cell with tenants was removed, and still vouched for](bugs/full-cell-removed.md)
- [A change of one cell's members made the other drop the addresses that it was given](bugs/given-addresses.md)
- [With `--cluster`, an agent disowned its cell's founder while that was down](bugs/given-id-counted-as-heard.md)
- [A late removal of a cell undid a later link](bugs/late-cell-remove.md)
- [A fix made callers take a living cell for gone](bugs/live-cell-taken-for-gone.md)
- [Marks outlived a restore into the spare cell](bugs/marks-outlived-a-regional-restore.md)
- [A cell vouched for an ID whose namesake had gone to a third](bugs/moved-namesake.md)
- [Moves between cells whose clocks differ add up to a lead](bugs/moves-add-up-to-a-lead.md) (**open**)
- [A restarted agent knew nothing of cells and clusters that were gone](bugs/new-agent-knew-no-past.md)
- [Replacing an authority cuts the links to other cells](bugs/new-authority-cuts-links.md)
- [Without TCP, one dead cell stopped all first calls](bugs/no-vouching-without-tcp.md)
- [A repeated delete, --must-be-new and a dry run spoke for one cell alone](bugs/one-cells-word.md)
- [An overruled loss undid one half of a transfer](bugs/overruled-move.md)
- [The agent's readiness probe left a namesake's mark](bugs/probe-marked-a-namesake.md)
- [Running callers do not follow a tenant to a cell at a removed one's addresses](bugs/rebuilt-cell-is-not-followed.md)
- [Records of moves between cells are never dropped](bugs/records-of-moves-pile-up.md) (**open**)
- [An agent answered for a removed cell that ran on](bugs/removed-cell-is-answered-for.md) (**limit** below version 6)
- [A repeated delete gave the bound of the wrong cell](bugs/repeated-delete-took-the-first-cell.md)
- [Callers noticed a cell's replacement only while looking for a tenant](bugs/replaced-cell-stayed-replaced.md)
- [Retiring a cell sent its deleted tenants back](bugs/retired-pasts.md)
- [A cell that returns to its replaced cluster cannot be linked again](bugs/returned-cell-stays-fenced.md)
- [A leader believed another cell's revoked keys](bugs/revoked-cell-was-believed.md)
- [With a second cell, an agent failed calls in an ordinary failover](bugs/second-cell-shed-a-failover.md)
- [A cell without servers took a healthy tenant](bugs/serverless-destination.md)
- [A forced create, or a lost cell, sent advanced tenants back](bugs/silent-pasts.md)
- [A transfer said that it was done, or would be, when it was not](bugs/transfer-said-done.md)
- [A create that raced a transfer asked no other cell](bugs/unasked-create.md)
- [After both cells were restored, a deleted ID could be created in neither](bugs/uncreatable-id.md)
- [A restore did not wait for a cell that had yet to trust it](bugs/untrusting-cell.md)
- [Adding a cell under a used name replaced another's trust](bugs/used-cell-name.md)
- [A cell that was once emptied never counted as lost](bugs/emptied-for-good.md) (**limit** in part)
- [A removal that was repeated without force kept no summary](bugs/plain-repeat-of-a-removal.md)
- [A delete's bound left out a lost cell](bugs/delete-ignored-a-lost-cell.md)
- [A lost cell's summary reached other cells as one number, or not at all](bugs/summary-was-not-shared.md)
- [A create advanced a tenant without saying so](bugs/create-advanced-in-silence.md) (**limit** in part)
- [A restore's bound came back at each restart of its store](bugs/restores-bound-moved.md)
- [A reservation outlived the removal of its cell](bugs/reservation-outlived-a-removal.md) (**open** in part)
- [Emptying one cell held a third cell's restore to its tenants' advances](bugs/bystander-took-living-offsets.md) (**open**)
- [An offset was left to an heir that sent no summary](bugs/heir-without-a-summary.md)
- [A repeated removal kept the first one's date](bugs/repeated-removal-kept-its-date.md)
- [A cell that was once retired never counted as lost](bugs/retired-for-good.md)
- [A create noted its highest advance for all its tenants](bugs/create-noted-the-highest-advance.md)
- [A second retirement stranded the first cell's callers](bugs/second-retirement.md)
- [Three pieces of advice could not, or must not, be followed](bugs/advice-in-a-circle.md)
- [A lost cell's bound did not cover the tenants that its removal released](bugs/bound-skipped-the-withheld.md)
- [A retired cell reopened while a later heir answered under its ID](bugs/later-heir-had-no-promise.md)
- [A lost cell that had sent no summary counted as having advanced nothing](bugs/lost-cell-without-a-summary.md)
- [A restore missed a deleted namesake in a cell that was linked after the backup](bugs/namesake-in-a-later-cell.md) (**limit** in part)
- [A cell that was retired below version 6 stranded its callers](bugs/retirement-stranded-its-callers.md)
- [The bound of a cell whose trust was awaited was dropped, or not checked](bugs/bound-of-an-awaited-cell.md)
- [A cell was closed for good by a promise that nobody could end](bugs/promise-that-nobody-could-end.md)
- [A cell that was only known by hearsay was removed unasked](bugs/mentioned-cell-was-not-asked.md)
- [Restoring an heir undoes its removal of a cell that still runs](bugs/restore-undoes-a-removal.md)
- [A removal took any bound that was ahead, and a refused one retired its cell](bugs/slips-of-a-removal.md)
- [A cell ignored a third's summary of a lost one](bugs/summary-was-doubted.md)
- [An ID went back if it was created just after its cell was lost](bugs/usual-lead-of-a-lost-cell.md) (**limit** below version 6)
- [A cell that has left keeps a retired one closed](bugs/cell-that-left-keeps-one-closed.md) (**limit**)
- [To remove a cell that is known only by hearsay links it to the remover](bugs/removal-links-a-cell.md)
- [Four holes in the return to a replaced cluster](bugs/holes-in-a-return.md) (**open** in part)
- [A dead cell held up every ID between two that were in common](bugs/ids-between-namesakes-were-in-doubt.md) (**open** in part)
- [Removing a cell stranded libraries that it had never served](bugs/library-was-named-another-tenants-cell.md) (**open** in part)
- [A managed create hid its advance, or could not be forced](bugs/managed-create-beside-a-silent-cell.md)
- [A restored tenant went back, though a third cell knew how far a lost one had advanced it](bugs/restore-ignored-a-lost-cell.md)
- [A restore did not ask a cell that had been added again since its backup](bugs/restore-kept-an-undone-removal.md)
- [A restore put a tenant ahead, and a second one sent it back](bugs/restore-raised-without-a-record.md)

### Second stores, and clients that follow a change of members

- [A client under TLS stops while DNS lacks the members' new IPs](bugs/client-stops-on-stale-dns.md)
- [A client that had not been served lost its members](bugs/unserved-client-lost-its-members.md)
- [A client under TLS sought a second member among former ones](bugs/ticket-named-former-members.md)
- [A client under TLS that reached the members only at aliases kept stalling](bugs/vouching-ignored-aliases.md)
- [A running client followed a server to a second store](bugs/client-follows-a-second-store.md)
- [A client that missed a change went over to a second store](bugs/client-missed-a-change.md) (**limit**)
- [A revocation drew a client over to a second store](bugs/revocation-undid-a-milestone.md) (**limit**)
- [A client that had returned no value forgot its milestone](bugs/unserved-client-forgot-its-milestone.md)
- [A routine revocation made a new client drop a true milestone](bugs/new-client-dropped-a-true-milestone.md)
- [Each false milestone cost a client a round trip](bugs/false-milestones-dropped-one-by-one.md)
- [Many changes of members hid that a store was a second one](bugs/many-changes-hid-a-second-store.md)
- [An empty disk completed a second store](bugs/empty-disk-completed-a-second-store.md) (**limit**)
- [A late grant led a server back toward a second store](bugs/late-grant-of-a-second-store.md)
- [Servers stayed with a second store for a second after a cut had healed](bugs/slow-return-from-a-second-store.md)
- [A client kept a second store's route, and was served too slowly](bugs/route-from-a-second-store.md)
- [An idle client was stranded when every process was replaced](bugs/stranded-client.md) (**limit**)
- [A Go client that was never called is stranded when every member is replaced](bugs/unused-client-stranded.md)
- [A revocation strands a client that has returned no value](bugs/unserved-client-forgets-live-members.md)
- [An idle client missed new members without UDP, or after a revocation](bugs/idle-client-missed-new-members.md) (**open** in part)
- [An idle client without UDP took 4 s to follow new members](bugs/idle-client-without-udp-took-4-s.md)

### Telling clusters apart

- [A drill served any caller](bugs/drill-served-any-caller.md)
- [One stale address chose the cluster](bugs/stale-address.md) (**limit**)
- [Another cluster's disk led servers and commands to that cluster](bugs/foreign-disk.md)
- [Plain callers followed a retired server's address to another cluster](bugs/retired-server.md)
- [A refusal made a new server choose another cluster](bugs/refusal-chose-a-cluster.md)
- [A forbidden call chose a starting client's cluster](bugs/forbidden-call-chose-the-cluster.md)
- [An outage could give a permanent error](bugs/wrong-cluster-in-an-outage.md)
- [Late heartbeats of an earlier cluster stopped a member](bugs/late-foreign-heartbeat.md)
- [A removed member exits if most of its old `--peers` have passed to another cluster](bugs/removed-member-exits-beside-another-cluster.md)
- [Another cluster's refusal stopped an HTTP caller for good](bugs/final-refusal-from-another-cluster.md) (**open** in part)
- [A library's client that asked only for bounds changed cluster unawares](bugs/bounds-bound-no-library.md)
- [With aliases and one member down, the only cluster was "another cluster"](bugs/aliases-gave-wrong-cluster.md)
- [One lagging member led a server into a stranger's cluster](bugs/lagging-member-misled-a-server.md)
- [PD's services ignored the cluster that a call's metadata named](bugs/pd-ignored-the-named-cluster.md)

### Keys, tickets and revocation

- [A fast clock dropped a revocation](bugs/fast-clock-dropped-a-revocation.md)
- [A revoked client was served while no server reached the store by TCP](bugs/revocation-without-tcp.md)
- [A member that was revoked earlier can strand new clients](bugs/revoked-member-stranded-new-clients.md) (**limit**)
- [One revoked member's word cleared a server, or itself](bugs/one-members-word.md)
- [`revoked.crt` counted only from the next start](bugs/revoked-file-read-once.md)
- [`tso cert revoke` grew slower with every renewal](bugs/slow-revoke-after-renewals.md)
- [A revoked key could go on suggesting IPs to a client](bugs/replies-under-the-old-ticket.md)
- [A revoked server still answered clients](bugs/revoked-server.md) (**limit**)
- [A revoked member misled a starting process or a client](bugs/revoked-member.md) (**limit**)
- [A revoked member's key could stop a client, or lie to an operator](bugs/revoked-member-stops-client.md) (**limit**)
- [A client that only one member vouched for was never served](bugs/lone-voucher.md)
- [Renewing the members' certificates for the same keys stopped every client](bugs/same-key-renewal.md)
- [A server could answer as the store](bugs/server-as-store.md)
- [A thief kept a client from verifying its route](bugs/unverified-route.md)
- [A server could give up another's lease](bugs/false-renewal.md)
- [A member's revoked key yielded the store's later secrets](bugs/member-seed.md)
- [A revocation is lost with every copy of the list](bugs/lost-revocation.md) (**limit**)
- [A member that was cut off forwarded for a revoked client](bugs/cut-off-detour.md)
- [Late grants let a cut-off server forward for over 10 s](bugs/forwarding-on-late-grants.md)
- [A thief's last request put its tenant in debt after the revocation](bugs/debt-after-revocation.md)
- [Anyone could crowd the processes' slot for handshakes](bugs/false-hello.md)
- [The threat model understated what a server's key can do](bugs/threat-model.md)
- [Repeating a revocation, as its error advised, revoked the new key](bugs/repeated-revocation-by-name.md)
- [A client that met a revoked member was told that its own certificate was revoked](bugs/false-revoked-certificate.md)
- [A tenant stayed forbidden after the certificate was renewed to cover it](bugs/renewed-certificate-still-forbidden.md)
- [A crowd of clients under TLS spent its CPU on needless dials](bugs/crowd-under-tls.md) (**open** where CPU is very short)
- [A call waited for good for a revocation check by members that had gone](bugs/check-for-gone-members.md)
- [A client that knew only dead members refused every value](bugs/check-with-a-partial-list.md)
- [A wrong clock shut a process out under TLS](bugs/certificates-and-clocks.md) (**limit**)
- [In a busy process, a handshake's turn never came](bugs/handshake-turn.md)
- [A client with a good ticket stopped retrying while it waited for another](bugs/retries-wait-for-ticket.md)
- [The advice after a revocation revoked an intermediate authority](bugs/advice-revoked-an-intermediate.md)
- [A power cut emptied what `tso cert` had written](bugs/cert-not-synced.md)
- [`tso cert` commands that ran at once spoiled each other's files](bugs/cert-commands-at-once.md)
- [A client kept a void ticket after UDP had been blocked](bugs/void-ticket-kept.md) (**open** in part)
- [One missing file made `tso cert` start a second authority, or overwrite the first](bugs/second-authority.md)
- [Servers that remembered another cluster's revocation dropped every datagram](bugs/remembered-revocation.md)
- [After 16 revocations, each further one voided the tickets in use](bugs/revocations-lost-their-grace.md)
- [Revoking a server that shared a member's key took the majority](bugs/key-shared-with-a-member.md)
- [A certificate that was appended in UTF-16 was not revoked](bugs/mixed-encodings.md)
- [`Dial` failed in the middle of a renewal](bugs/start-during-a-renewal.md)
- [A member gave useless tickets for days after its clock had been ahead](bugs/secret-from-the-future.md)
- [A mistyped limit made a client for every tenant](bugs/limit-became-a-name.md)
- [A revocation was confirmed before the servers' files had its key](bugs/mark-was-saved-without-its-key.md)
- [Members that were certified by the guide lost the store's alias](bugs/new-members-lost-the-alias.md)
- [An operator's client went on with its old key](bugs/operator-kept-its-old-key.md)
- [A revocation counted a member that had just been removed](bugs/revocation-counted-a-removed-member.md)
- [Any revocation lifted the guard against backward timestamps](bugs/revocation-lifted-the-guard.md)
- [Two revocations could together leave the store no majority](bugs/revocations-add-up.md)
- [Any user could enter the agent's socket as it started](bugs/socket-open-before-its-mode.md)
- [Two stolen servers' keys can revoke any key in an empty store](bugs/two-servers-revoke-a-key.md) (**open**)

### Commands, status and events

- [A member that missed an advance never logged it](bugs/advance-missing-from-a-log.md)
- [`--log-level warn` hid the advances that a restore must be told of](bugs/advance-hidden-by-log-level.md)
- [A create ran twice, and undid a confirmed delete](bugs/retry-planned-afresh.md)
- [A restart left a tenant both unknown and existing](bugs/create-left-in-limbo.md)
- [A drain succeeded, and had moved nothing](bugs/drain-confirmed-and-not-done.md)
- [A replacement of a member undid a removal, or was left half done](bugs/replacement-unknown-to-the-store.md)
- [A create advanced another's tenant, and a delete of nothing succeeded](bugs/success-that-vouched-for-nothing.md)
- [`create --above` said falsely that a tenant had not passed a value](bugs/create-above-went-by-an-old-time.md)
- [`admin.DeleteTenants` returned an error of no documented kind](bugs/delete-without-a-bound-had-no-kind.md)
- [The balancer moved tenants after their pin was confirmed](bugs/pin-before-the-move-ended.md)
- [A split did nothing, or its group was given new tenants](bugs/split-group-not-kept-apart.md)
- [Two removals of running servers got no refusal](bugs/removals-shared-a-timer.md)
- [An odd store could be finalized from version 3](bugs/odd-store-finalized.md)
- [Commands that came at once stopped every member of the last release](bugs/later-field-in-a-shared-entry.md)
- [A replacement that was half done removed a confirmed member, or never ended](bugs/half-done-replacement.md)
- [A refused removal of a member called another removal off](bugs/refused-removal-called-another-off.md)
- [A space before a comma gave a command more to act on](bugs/space-before-a-comma.md)
- [A renewal emptied a list of revocations that it could not read](bugs/damaged-revocations-replaced.md)
- [A refused revocation had revoked a key](bugs/revocation-refused-halfway.md)
- [A create was refused after it had taken effect](bugs/refused-create-took-effect.md)
- [A stale status denied a tenant that exists](bugs/stale-status-denied-a-tenant.md)
- [`tso upgrade finalize` raised the version, and said that it had not](bugs/change-worded-from-a-stale-status.md)
- [`tso events` passed off an empty member's history as the cluster's](bugs/events-of-an-empty-member.md)
- [A forced advance was lost with one old disk](bugs/forced-advance-lost.md)
- [The first rule for confirming commands hung, and once lied](bugs/confirmation-never-came.md)
- [A late change without `based_on` undid a confirmed one](bugs/unbased-command.md)
- [An interrupted `create --above` neither finished nor was undone](bugs/interrupted-create.md)
- [A drain did not stay done](bugs/drain-forgotten.md)
- [A backup or a rebalance could be missing from `tso events`](bugs/lost-notes.md) (**limit**)
- [`tso status` named primaries while every server was dead](bugs/dead-primaries-in-status.md)
- [A member that was behind made a list come out empty](bugs/empty-list.md)
- [A reused ID hid a command from the events](bugs/hidden-command.md)
- [A reused ID backdated a command in the events](bugs/backdated-command.md)
- [A drained server inherited groups from a dead one](bugs/drained-server-inherited.md)
- [A failed advance suspended its tenant at a later restart](bugs/pending-advance.md)
- [A drain just after a restart of the store did nothing](bugs/drain-of-vacant-groups.md)
- [The records of dead servers stalled a failover, or kept new servers out](bugs/dead-server-records.md)
- [The balancer handed groups to and fro for ever](bugs/endless-rebalance.md)
- [A server that failed within a round was given the same load again](bugs/failed-within-a-round.md)
- [Advances kept the balancer from a group](bugs/advance-stopped-the-balancer.md)
- [A stale list exited 0](bugs/stale-list.md)
- [A space in `--store` removed healthy members](bugs/list-cut-by-the-shell.md)
- [A call to members that were all paused never gave up](bugs/paused-members-unreachable.md)
- [`--above 0` was silently ignored](bugs/above-zero.md)
- [A call of `admin` never gave up once one member had answered](bugs/admin-never-unreachable.md)
- [The history listed backups that were never saved](bugs/backups-that-never-were.md)
- [A create of new tenants brought back one that was being deleted](bugs/create-overtakes-delete.md)
- [A flood of creations pushed other commands out of the events](bugs/creations-push-out-commands.md)
- [A server behind a full port can still be taken for a failed one](bugs/full-port-looks-quiet.md) (**open**)
- [IDs with grouped digits named other tenants](bugs/grouped-digits.md)
- [`tso status` advised a restore on a newcomer's word](bugs/newcomer-speaks-for-the-store.md)
- [The upgrade step for a program with an old `admin` did not work](bugs/old-admin-could-not-force.md)
- [The refusal of TiKV's bare client can stop a wrapped one without warning](bugs/refusal-of-bare-clients-comes-unwarned.md) (**open**)
- [A spare cluster pages while an agent knows it](bugs/spare-cluster-pages.md)
- [A store that did not know its tenants answered as if it did](bugs/store-answers-before-it-knows.md)
- [Waits at a paused server left no event](bugs/waits-missing-from-events.md)
- [Overlapping advances of one tenant timed out (YR5, RE9)](bugs/advances-took-turns.md)
- [A deleted tenant could not be created again (J41, RE17)](bugs/no-place-for-a-returning-tenant.md)
- [What only the leader suspected counted as a failure](bugs/one-members-suspicion-counts-as-a-failover.md)
- [A waiting replacement seemed to advise emptying the healthy old member](bugs/replacement-blames-the-old-member.md)
- [The status said "All is well" while no server could save its file](bugs/unsaved-files-are-not-in-the-status.md)

### The Go client's retries

- [A client passed on a timestamp below one that it had just returned](bugs/client-passed-on-a-step-back.md)
- [A Go client on a very lossy link missed the 10 s](bugs/very-lossy-client.md) (**open** in part)
- [The store's last resort was often a server that the client could not reach](bugs/last-resort-in-the-route.md)
- [A caller with short deadlines was never served by a slow primary](bugs/impatient-caller.md)
- [A client asked only every other member](bugs/client-skipped-members.md)
- [A busy client's window stayed shut while rounds were slow](bugs/window-shut-by-slow-rounds.md)
- [A busy client starved when its path to a standby grew longer](bugs/client-on-a-longer-path.md)
- [Thousands of tenants were late at one far server](bugs/many-tenants-at-a-far-server.md)
- [Thousands of tenants are late when all servers grow far at once](bugs/many-tenants-at-far-servers.md)
- [A client kept a relay that served only some of its tenants](bugs/poor-relay-was-kept.md)
- [A client whose round trips all take over 2 s is never served](bugs/round-trips-over-two-seconds.md) (**open** in part)
- [A client dialled a second stream while its first was opening](bugs/second-dial-on-a-stale-reading.md)
- [A client never forgot a server](bugs/client-forgets-no-server.md)
- [After an outage, clients asked servers for members that were answering](bugs/needless-questions-for-members.md)
- [A client spent all its tokens on dead primaries](bugs/tokens-spent-on-dead-primaries.md)
- [`Dial` failed with exactly two descriptors free](bugs/dial-failed-with-two-descriptors.md)
- [A patient tenant skipped the standby that had last served it](bugs/patience-cost-a-standby-its-turn.md)

### Transports and names

- [Late UDP was worse than blocked UDP](bugs/late-udp.md)
- [A reply to a link-local address left by the wrong link](bugs/link-local-replies.md)
- [A process that listened on a host name never joined](bugs/listen-on-a-name.md)
- [Among strangers, a new IP's second tunnel evicts its first](bugs/second-tunnel-evicts-the-first.md) (**open**)
- [Service needed TCP](bugs/service-needed-tcp.md) (**open** for TCP that connects and carries nothing)
- [A large view never got through a tunnel](bugs/large-view-in-a-tunnel.md) (**open** for being late)
- [Tunnels come late on long paths](bugs/tunnels-late-on-long-paths.md)
- [Strangers kept a process's tunnel out](bugs/strangers-evicted-a-tunnel.md)
- [A closed tunnel could deliver its stream again](bugs/closed-tunnel-replayed.md)
- [A server behind a TCP proxy did not join](bugs/server-behind-a-proxy.md)
- [Large deltas caused one failover after another on a lossy path](bugs/large-deltas.md)
- [One server that kept failing and returning stopped a client from dialling another](bugs/flapping-server-stops-dials.md)
- [Heavy loss stopped the store, because TCP was slow to repeat](bugs/heavy-loss.md) (**open** before Linux 6.15)
- [A path that dropped large datagrams stalled a busy client](bugs/large-datagrams.md)
- [A busy client starved on UDP that was limited to a trickle](bugs/policed-datagrams.md)
- [A client forgot the IPs that it knew while DNS was down](bugs/dns-outage.md)
- [A member that kept restarting stopped a client's dials](bugs/returning-member-stopped-dials.md)
- [A lossy standby cost a client its one working stream](bugs/lossy-standby-cost-a-stream.md)
- [Without UDP, a client took half a second for each dead or hidden server](bugs/slow-dials-without-udp.md) (**open** in part)
- [A new client took over 10 s if its first name server was silent](bugs/silent-name-server.md)
- [Dial could panic on a late reply to an earlier client](bugs/dial-race.md)
- [`tso status` cut a bracket off an IPv6 standby](bugs/ipv6-standbys.md)
- [A client kept a goroutine for every server that it had ever asked on a stream](bugs/streams-links-never-freed.md)
- [Groups stayed sealed where large datagrams were dropped](bugs/large-confirmations-never-arrived.md)
- [Processes froze under `GODEBUG=asyncpreemptoff=1`](bugs/preemption-off.md)
- [No command reached a store whose addresses had an IPv6 zone](bugs/zone-in-a-grpc-target.md)
- [A member that was starting moved all its grants to a spare port](bugs/starting-member-moved-its-ports.md)

### Overload and memory

- [A client's key took memory without bound](bugs/client-memory.md)
- [A server's messages could exhaust a member](bugs/server-memory.md)
- [A server's proposals could stall the log](bugs/proposal-flood.md)
- [A server's routes could hang or fill a client](bugs/long-route.md)
- [One forwarded request could shut a limited tenant out](bugs/combined-requests.md)
- [An overload outlasted its cause](bugs/lasting-overload.md) (**open** in part)
- [A crowd of clients kept the members overloaded](bugs/crowd-at-the-members.md)
- [What the kernel dropped or refused was reported nowhere](bugs/silent-kernel-drops.md)
- [A flood outlasted itself on a server that was short of CPU](bugs/starved-shedder.md)
- [A flood made a standby claim a healthy primary's groups](bugs/flood-claimed-groups.md)
- [Quiet clients made an overload, and then fed it](bugs/quiet-clients-fed-an-overload.md) (**open**)
- [An overload at half load passed from server to server](bugs/overload-at-half-load.md) (**open** at 60%)
- [A slow link was borne after trouble that all had shared](bugs/slow-link-after-shared-trouble.md)
- [A far server was dismissed for a brief stall](bugs/far-server-dismissed-for-a-stall.md)
- [Short-lived tenants stopped the balancer](bugs/passing-tenants-stopped-the-balancer.md)
- [Servers that were short of CPU kept getting groups back](bugs/starved-servers-got-groups-back.md) (**open** in part)
- [A burst of large calls waited behind a hidden primary](bugs/backlog-at-standby.md)
- [Servers stayed overloaded beside servers with room](bugs/queues-outlast-a-lost-zone.md)
- [An overloaded server was replaced as if its load were light](bugs/overload-looks-light.md)
- [A server was revoked for an overload that all servers shared](bugs/all-servers-at-their-limit.md)
- [A standby took a longer path to the store for an overload](bugs/longer-path-taken-for-overload.md)
- [Short queues stayed full after an overload](bugs/short-queues.md) (**open**)
- [Grants filled a slow port again after an overload](bugs/grants-refilled-a-port.md)
- [One client's idle health watches stopped all failover](bugs/idle-health-watches.md)
- [One tenant's made-up milestones stalled other tenants' forwarded calls](bugs/made-up-milestones-stalled-forwarding.md)
- [A key for a few tenants could take all of a server's room for waiting requests](bugs/seventeen-floods-filled-a-server.md)
- [The leader sends more than a link queues](bugs/appends-outrun-the-link.md)
- [A member that fell behind was taken for blocked UDP, and the copies kept it behind](bugs/copies-keep-members-down.md)
- [A full device queue was counted nowhere](bugs/device-drops-are-uncounted.md)
- [After a spell of starved servers, clients' dials kept the fleet down](bugs/dials-keep-servers-down.md)
- [A server never caught up with a stream of large deltas](bugs/large-deltas-starved-a-view.md)
- [A busy member had two processors for all its other work](bugs/two-processors.md)
- [A relay's stream that brought nothing was kept](bugs/useless-relay-was-kept.md)
- [A client that kept to small datagrams was never acknowledged](bugs/small-datagrams-went-unacknowledged.md)
- [If over three servers fell sick together, none was dismissed](bugs/many-sick-servers-were-all-kept.md)
- [A pause of the store was followed by a chain of dismissals](bugs/pause-of-the-store-dismissed-healthy-servers.md)
- [A recovered server stayed idle beside overloaded ones](bugs/recovered-server-stayed-idle.md)
- [A relieved server was left with all that it could carry](bugs/relieved-server-lost-its-margin.md)
- [A large fleet's own remedies kept its members full after a blackout](bugs/thousand-servers-recover-late.md) (**open** in part)

### Tenants' limits

- [A tenant over its limit starved its neighbours at an agent](bugs/limited-tenant-filled-a-stream.md)
- [A tenant can pass its limit after its primary restarts](bugs/limit-after-a-restart.md) (**limit**)
- [A tenant within its limit on requests was late after an outage](bugs/request-limit-after-an-outage.md) (**limit**)
- [An idle tenant could run far ahead of its limit on requests](bugs/idle-tenant-passed-its-limit.md)
- [A limited tenant paid for its cancelled calls](bugs/cancelled-calls-were-charged.md)
- [A forwarder dropped values that a limited tenant had paid for](bugs/forwarder-dropped-charged-values.md)
- [Abandoned attempts took a limited tenant's whole allowance](bugs/abandoned-attempts-took-a-limit.md)
- [A limited tenant paid for values that arrived just after its caller had left](bugs/values-after-the-caller-left.md)
- [A limited tenant pays for HTTP requests that were abandoned during a pause](bugs/requests-abandoned-in-a-pause.md)
- [A limited tenant's large call waits until its lost copy is paid for](bugs/large-call-paid-twice.md) (**limit**)
- [A limited tenant's large call had no time to prove its path](bugs/no-time-to-prove-a-path.md)
- [A large call proved a stream, and was then repeated in a datagram](bugs/repeat-left-the-proved-stream.md)
- [A limited tenant paid again and again for values that its client withheld](bugs/withheld-values-were-charged.md)
- [A group that was ahead of real time ran short of room, and its tenants were throttled](bugs/short-of-room.md)
- [A client with many tenants was late if few of many servers got its datagrams](bugs/relay-waited-for-tokens.md)
- [A limited tenant paid twice where UDP was blocked on the way back](bugs/limited-tenant-paid-twice.md)
- [A limited tenant paid for values that its primary threw away](bugs/limit-paid-for-dropped-values.md)
- [A burst over a limit on values becomes a long debt](bugs/burst-became-a-long-debt.md)
- [A resumed agent takes values for calls that have timed out](bugs/paused-agent-served-abandoned-frames.md)
- [The refusal of a repeated datagram overtook a limited tenant's values](bugs/refusal-overtook-its-values.md)
- [A quiet caller needs two round trips](bugs/quiet-caller-needs-two-round-trips.md) (**open** in part)
- [A limited tenant pays twice for a slow call](bugs/slow-call-paid-twice.md) (**open**)
- [A limited tenant paid for every repeat whose reply was lost](bugs/limit-paid-for-lost-replies.md)
- [One hasty caller ended a tenant's proofs of its path for good](bugs/one-hasty-caller.md)
- [Dozens of greedy tenants left their neighbours nothing](bugs/dozens-of-greedy-tenants.md) (**open** in part)
- [New calls can wait behind what is left of a burst](bugs/new-calls-behind-a-burst.md) (**open**)

### HTTP, gRPC, PD's protocol and the agent

- [Unknown tenants filled an agent's connection, and held up other connections](bugs/unknown-tenants-filled-a-connection.md)
- [An HTTP caller read the answer to a request that it had given up](bugs/stale-http-answer.md) (**limit**)
- [TiKV's client was told that an unknown keyspace had been deleted](bugs/keyspace-tombstone.md)
- [Any local user could pose as the agent](bugs/agent-socket.md)
- [An agent listened where any user could take its place](bugs/agent-on-a-high-port.md)
- [Another user could still replace the agent's socket](bugs/agent-socket-paths.md)
- [One malformed frame hid a client's calls from the limit on memory](bugs/refused-frames.md)
- [TiKV's clients stopped while full disks left no leader](bugs/tikv-without-a-leader.md)
- [TiKV's clients kept to a member whose full disk had left its routes behind](bugs/tikv-kept-to-a-full-member.md) (**open** in part)
- [One member's death broke a TiKV client that was starting](bugs/tikv-constructor-and-one-member.md) (**limit**)
- [Replacing the authority stranded TiKV's client](bugs/tikv-keeps-its-authority.md) (**limit**)
- [TiKV's client never worked if it started in an outage](bugs/pd-starts-in-outage.md) (**limit**)
- [An agent told its cluster only when tenant 1 was served](bugs/agent-waits-for-tenant-1.md)
- [gRPC callers stayed unserved after a partition had ended](bugs/healed-cut.md) (**limit**)
- [Members sent callers to servers that could not answer them](bugs/redirects-to-hidden-servers.md) (**limit**)
- [TiKV's client was given its hidden server again](bugs/pd-given-hidden-server.md) (**open**)
- [An agent never had a slow primary replaced](bugs/impatient-agent.md)
- [A caller that seldom asked needed four calls to have a slow primary replaced](bugs/seldom-and-impatient.md)
- [Two slow primaries passed for an overload of the whole fleet](bugs/two-slow-primaries.md) (**open** for a busy client)
- [The example in C++ could not read a long error](bugs/long-error-in-chunks.md)
- [An HTTP caller that half-closed its connection was not served](bugs/half-closed-http-caller.md)
- [A new TiKV client is late if one member's link loses half of its packets](bugs/pd-constructor-on-a-lossy-link.md) (**open**)
- [A removed member sent TiKV's clients to a dead member](bugs/referral-to-a-dead-member.md)
- [TiKV's client returned timestamp 0 once a context had ended](bugs/pd-context-ended.md) (**limit**)
- [Java's blocking call ran other transactions inside its caller's lock](bugs/java-ran-tasks-inside-a-lock.md)
- [Java's futures hung behind blocked stages, or closed the client at the limit on threads](bugs/java-completions-held-up.md)
- [Virtual threads deadlocked the Java client](bugs/java-virtual-threads.md)
- [A forked child gave its parent another tenant's timestamp](bugs/fork-with-the-same-pid.md)
- [A C++ callback crashed under libc++ while its client was destroyed](bugs/cpp-null-in-destructor.md)
- [Two agents ran at one socket, and one deleted the other's](bugs/two-agents-at-one-socket.md)
- [A busy agent never recovered from a short cut](bugs/busy-agent-never-recovered.md)
- [A tenant that was limited or deleted stopped the others on its connection](bugs/refused-tenant-slowed-its-connection.md)
- [A tenant without a primary stopped the others on its connection](bugs/unserved-group-filled-a-connection.md)
- [A flood of unknown tenants held up other callers' first calls](bugs/unknown-tenants-held-up-first-calls.md)
- [A busy agent stayed ready while the whole store was down](bugs/agent-ready-without-a-store.md)
- [A server at a member's address trapped a Go client](bugs/server-at-a-members-address.md)
- [An agent refused calls as a long outage ended](bugs/agent-refused-calls-after-an-outage.md)
- [An agent stayed ready while every server was dead](bugs/agent-ready-without-servers.md)
- [A move failed calls of TiKV's client, up to a minute later](bugs/pd-move-failed-calls.md)
- [PARKED could follow the final response on a stream](bugs/parked-after-the-answer.md)
- [TiKV's client can take 12 s if its member falls silent 3 s after its server](bugs/pd-poll-unheld-too-long.md) (**open**)
- [Four slips gave a wrong value, and no error](bugs/slips.md)
- [An abandoned change undid a later one](bugs/abandoned-change-undid-a-later-one.md)
- [`NextAbove` called values out of reach that were not](bugs/ahead-for-a-value-in-reach.md)
- [TiKV's bare client was served, and returned timestamp 0](bugs/bare-pd-client.md)
- [An agent that failed every call raised no alert](bugs/failing-agent-raises-no-alert.md)
- [One tenant shut the others out of `NextAbove`](bugs/full-agent-refused-next-above.md)
- [A log handler that called the client deadlocked it](bugs/log-under-the-lock.md)
- [`--manage` had its own idea of the cluster](bugs/manager-had-its-own-cluster.md)
- [`--manage` ignored a misspelt header, and chunks in HTTP/1.0](bugs/manager-ignored-input.md)
- [`--manage` gave final answers in passing states](bugs/manager-made-outages-final.md)
- [An HTTP caller at the last standby roused no resting primary](bugs/plain-call-rouses-nobody.md)
- [`Recent` and `Validate` went by marks that were in doubt](bugs/recent-used-doubtful-marks.md)
- [A managed call gave up after 3 s of a restart of the store](bugs/managed-call-gave-up-in-a-restart.md)

### Deployment files and examples

- [The Kubernetes guide's steps assumed that every pod is ready](bugs/kubernetes-steps-assumed-ready-pods.md)
- [A restart of the agent cut off its callers in containers](bugs/agent-directory-was-deleted.md)
- [A server's new pod had no file, and so was no witness](bugs/pods-lost-the-servers-file.md)
- [The Kubernetes guide did not rule out two processes under one name](bugs/forced-deletion-of-a-pod.md)
- [The HAProxy example never answered a stream](bugs/haproxy-streams.md)
- [The HAProxy example's gRPC client exited at a retryable refusal](bugs/haproxy-refusals.md)
- [A Kubernetes rollout did not wait, and could stop a majority](bugs/rollout-stopped-a-majority.md)
- [The liveness probe would kill a member that a crowd was dialling](bugs/probe-behind-a-crowd.md)
- [Under systemd a process could not list its IPs](bugs/units-forbid-netlink.md)
- [The HAProxy example left the 401st node unanswered](bugs/haproxy-connections.md)
- [The Python example kept drawing silent members](bugs/python-silent-members.md)
- [The HAProxy example kept its servers' old addresses](bugs/haproxy-kept-old-addresses.md)
- [The Python example failed with over 32 addresses](bugs/python-example-many-addresses.md)
- [One member's address in another cluster made every server unready](bugs/one-foreign-member-failed-readiness.md)

### Tests and the lab

- [Three scenarios held only under lucky seeds](bugs/scenarios-under-other-seeds.md) (**open** in part)
- [A leader that was being removed told two members to take over](bugs/two-successors-split-the-vote.md)
- [Six seeds missed the 10 s, for five causes](bugs/seeds-that-miss.md) (**open**)
- [Tests that invented a failure, or hid one](bugs/tests-that-hid-or-invented-failures.md)
- [A test's cut-off server learned of a revocation from a file](bugs/test-left-a-revoked-file.md)
- [A test's free port was still in use](bugs/probed-port-in-use.md)
- [The lab's cuts missed a member's forwarder, and never halved the store](bugs/cuts-missed-the-forwarder.md)
- [A test assumed that its machine never stalls](bugs/test-assumed-no-stall.md)
- [Scenarios that still fail under some seeds](decisions/scenarios-that-fail-by-chance.md) (**open**)
- [CI filled the disk](bugs/ci-filled-the-disk.md)
- [CI caught an early report of a save only by chance](bugs/early-save-caught-by-chance.md)
- [A test's server found the file of an earlier test's](bugs/files-left-by-tests.md)
- [A test's forked child hung under the address sanitizer](bugs/fork-under-the-sanitizer.md)
- [The simulator restored a member with a catalog from its future](bugs/catalog-from-the-future.md)
- [A member that caught up by a snapshot did not count for new servers](bugs/registered-in-a-snapshot.md)
- [A client waited 5 s for a standby that had given up](bugs/standby-that-gave-up.md)
- [An empty member waited for ever for a leader that had no connections](bugs/empty-member-beside-a-cut-leader.md)
- [A limited tenant paid for every repeat of a slow request](bugs/repeats-paid-for.md)
- [One tenant ID could be alive in two linked cells](bugs/namesakes.md)
- [Restores of cells that had forgotten a move lost the tenant's offset](bugs/forgotten-moves.md)
- [The committee could confirm a move, or a command after a lull](bugs/committee-window.md)
- [A test's stopped listener still took connections](bugs/listener-outlived-its-stop.md)
- [The README named no operating system](bugs/no-word-on-systems.md)
- [A scenario of a repeated restore failed under some seeds, on one build](bugs/repeated-restore-test-not-traced.md)
- [A scenario restarted the store while a server's mark was still on its way](bugs/test-not-sure-that-a-mark-was-gone.md)
- [A new leader's log overtook its heartbeat, and the store halted](bugs/log-overtakes-heartbeat.md)
- [A test of throttled tenants counted raises that came by chance](bugs/test-counted-chance-raises.md)

## Words that have changed

Older entries use words that the code and the documents have since replaced with the field's own.

| older entries say | now |
|---|---|
| promise (of a lease) | grant; a promise is now only a guarantee |
| promise 5; promise 4 | service within 10 s, and "unknown tenant" is true; the two have changed places |
| confirmed request, as against a leased one | request; all are confirmed now |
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
