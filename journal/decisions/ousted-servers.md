# Replies name the servers that have lost their groups

Date: 2027-01-10

- **Problem.** A client learned of a failover tenant by tenant: from a timeout and a copy, which cost a token and wait
  out any patience, or from a redirect that stood in the old primary's queue. So the busier the fleet, the longer calls
  waited after their groups had successors.
- **Choice.** A server's answers name the *ousted* servers, in room that their requests have already paid for. A tenant
  whose route is older than the news asks a standby in place of its primary, at once and for free.
- **Deciding figure.** In the simulator, the longest wait of a failover at 75% load fell from 86 to 62 ms, and in the
  worst of four seeds from 139 to 69. In a zone's loss, busy clients waited up to 3 ms beyond the promotion, and not
  114.

---

## What it gains by itself

The scoreboard, under seeds 1 to 4: the longest wait in ms, as the median and the worst of the seeds.

| benchmark | before | after |
|---|---|---|
| `failover` | 33, 35 | 33, 35 |
| `failover-at-75%` | 86, 139 | 62, 69 |
| `failover-at-120%` | 1,648, 1,694 | 905, 969 |
| `failover-of-quiet-clients` | 20, 28 | 20, 28 |
| `failover-of-quiet-clients-after-restart` | 566, 846 | 188, 549 |
| `failover-after-overload` | 1,197, 1,241 | 667, 919 |
| `lost-zone-of-quiet-clients` | 126, 127 | 126, 128 |
| `lost-zone-of-busy-clients` | 128, 179 | 128, 128 |
| the same, after the group had a successor | 28, 114 | 3, 3 |

An idle fleet gains nothing: there the first timeout already brings a copy, and the wait is the store's.

## The design

- **The server follows deltas** (`core/server/ousted.go`). A dismissal adds an address, and any group that gets it as
  its first member takes it off. So no pass over the groups is made, and an answer costs one copy of a string's header.
- **The list follows the replies,** where no release's parser looks, so it needs no gate. Each request pays for a
  datagram of its own, so two answers that share one leave room for 16 tags even in the fullest datagram.
- **The news changes no route.** The detour is a request in the mode *standby*. A standby whose view lags parks it until
  it knows the successor. If the news is false, the standby forwards it, and the call is served one hop later.
- **A lie is held against its teller.** Values for a route that is older than the news show that the group never left.
  The client then drops all that server's news, and ignores it for a minute. A server that has merely got its groups
  back comes with a later route, and discredits nobody.

## A first sketch, and why it failed three scenarios

The sketch named four servers in each reply: those that were not live, or had failed and led nothing. Its client swapped
the primary with a standby in the tenant's route, and waited 100 ms before any retry for the next second.

- **The pause** was meant to spare the successors. It put every lost detour over 100 ms, which
  `TestFailoversSecondsApartEachCostWhatOneDoes` forbids. Without it, the six failovers there cost 25 to 34 ms.
- **A restart of the store dismisses every server,** and then gives each its own groups back. By the sketch's rule all
  were out. And a swapped route kept its position, so a redirect from the same view could not put it right. We read
  these causes from the code, and removed both. `TestDeafMemberDoesNotSlowARestart` and
  `TestGroupThatIsAheadServesTheNeighbourAndReturnsToRealTimeDespiteGreed`, which both restart the store, then passed.
- Four tags needed five replies to name a zone of twenty servers, and a full datagram had no room for any.

With false news in its replies, `FuzzClient` took another course in 2 seeds of 6,000, and found an older gap: a tenant
whose forwarder redirected it stayed with that forwarder until its next timeout. It now goes to its primary at once.

## Left

- Groups that move by a claim or a handover are not announced, since their old primary is alive and redirects.
- Streams carry no news, and a server that took a whole view has forgotten the dismissals before it.
- A client that calls less often than its timeout hears no other server meanwhile.

## A smaller client

[experiments/client-core](../../experiments/client-core) has a core for 0.3.0 whose retries and routing take 1,378 lines
in place of 2,803. It gave no wrong timestamp, and passed 761 scenarios of 772. But of the scoreboard's 131 figures, 14
were better by a quarter and 48 worse: p99 at 15% loss went from 49 to 162 ms, and a failover just after a restart from
33 to 427. Two seeds of 2,000 missed the 10 s. So today's core stays. What it taught:

- Backoff that is capped at 1 s does not bound a fleet, since the backlog grows with an outage.
- Nor does a budget for each client, which earns tokens at twelve servers and spends them at the one with a queue.
- A copy costs about seven messages, and copies alone can keep an overload going.
- Nine of the small core's rules were switched off in turn, and each lost something.
