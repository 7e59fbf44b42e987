# A budget for a large fleet's remedies

Date: 2027-01-10

- **Problem.** 1,000 servers missed the 10 s after a blackout (P350). Six members of half a core, with 290 servers, were still full half a
  minute after one. [The loop of copies](behind-is-not-blocked.md) had been ended, and the rest was untraced.
- **Choice.** One rule, in `core/budget`: what no caller waits for has a cost, and is spaced by the fleet's size until it takes a twentieth of
  a member's core. A fleet of up to 100 servers is left as it was. Besides, the wait for a handshake starts no copies, and an adoption's delta
  is brief.
- **Deciding figure.** Among 290 real servers, the median wait was back at 1 or 2 ms within 10 s of the restart, in three runs of three. Before,
  it was 328 to 769 ms then. In the simulator, 1,000 servers had not all registered after 10 s under any of
  four seeds. They now have after 5 or 6 s.
- **Not shown.** No fleet of 1,000 real servers has run with these changes.

---

## How it was traced

Four cores hold only 45 real servers, whose members share one. Their profiles gave the costs below, to within a factor of about two. But they
cannot show what grows with the fleet. So the simulator now lets a member have [a processor](../../internal/lab/sim/processor.go), which
charges those costs and keeps a queue for each socket. With it, 1,000 servers missed the 10 s as they had on many machines, and
`go test -v ./internal/lab/sim/fleets` shows where each second goes. It charges nothing to servers, and has no limit on bytes or packets.

Three things kept themselves going.

1. **The leader never paused.** Raises shared an entry only while another was on its way. So from about 200 servers on, the leader committed
   one entry after another, at about 30 messages each. That was a third of a core with no fault. A leader that was short of time lost its
   office about once a second, and each election made every server repeat what it had asked.
2. **Handshakes drew copies.** After a blackout a member has two handshakes for each server, which take seconds. Whoever waited for a key
   looked like blocked UDP. The notices and copies took up to a third of the member, and so held up the other handshakes.
3. **Each change cost the fleet.** A registration was an entry, then a delta to every server, and then a mark from every server. A slow
   restart led to adoptions, whose deltas held whole records, and to dismissals, after which servers registered again.

## Costs and bounds

Costs are of one core of the receiver, under TLS. N is the number of servers. The last column is the most that the work now takes of one
member's core among 1,000 servers, by those costs.

| remedy | costs a member | grew as | bound | at 1,000 |
|---|---|---|---|---|
| a routine raise | 70 µs, and its share of an entry's 1 ms at the leader | entries without a pause | one entry in N × 0.1 ms | 1%, and 4% to pass them on |
| a registration | the same, and a delta to every server | N² | up to 64 share an entry, as spaced (version 6) | 2% |
| its repeat | 35 µs, and as much at the leader | N | the leader drops it while the first is on its way; three a second | 10% of the leader |
| deltas that do not concern a server | 35 µs a message | N for each change | one message in N × 0.25 ms | 4% |
| an adoption | 85 bytes to each server for each group | N × groups | a failover's form (version 6) | |
| a mark, after a change or as a repeat | 40 µs | N for each change; 5 a second | one in N × 0.8 ms, while a majority grants | 5% |
| a mark while no majority grants | 40 µs | 5 a second | **none,** since a restart listens for these | 20% |
| a new process's questions | 50 µs, and as much by TCP | 24 a second at first | three a second, by the fleet's size in its file; as marks, once it has chosen | 12% for some seconds |
| its renewals, until it has registered | 14 µs | 24 a second for the first | three a second, likewise | 4% |
| a notice | 35 µs | 4 a second | none is sent or heeded while a key is awaited | 10% |
| a copy by TCP | 70 µs for a round | 24 a second | none for a handshake; none [for a queue](behind-is-not-blocked.md) | |
| a handshake | 1 ms | 2N for each start | incoming ones have one slot | 2 s of CPU, once |
| a whole view | packed once for all | N | none was sent twice in the simulator | |
| routine renewals | 14 µs | N | 30,000 a second, as before | 42% |
| a direct round, in place of a gathered one | 14 µs | the calls | `lease.LaneRate`, as before | |
| recollections | a message | N | only until the store has groups, as before | |

Deltas that come out of order were no cause in the simulator: each server was sent each registration about once.

## Each change's own gain

The simulator's 290 servers, with members of 0.3 cores, from a blackout of everything. Each row leaves one change out, under one seed. The work
is the busiest member's in the first 8 s, in ms of CPU.

| left out | all have registered, s | longest wait from the restart, s | the work that grows |
|---|---|---|---|
| nothing | 4.2 | 3.9 | |
| shared registrations | 5.8 | 5.7 | the log: 369, from 204 |
| no copies for a handshake | 5.6 | 4.5 | copies: 543, from 0; notices: 135, from 71 |
| spaced raises | 4.8 | 4.1 | the log: 580, from 204 |
| the fleet's size in the file | 4.8 | 4.0 | questions: 154, from 93 |
| batched deltas | 4.3 | 4.1 | deltas: 72, from 42 |
| spaced marks | 4.2 | 4.0 | marks: 54, from 38 |

So the last two gain little once registrations share entries. They are the bound at version 5, and for any other stream of changes. The
handshakes alone take 2.2 s of these members.

With 400 servers and 4,000 groups, the brief adoptions cut the deltas after a blackout from 160 MB to 64, before compression.

## Real processes

Six members of half a core, 290 servers, 20,000 groups and 3,000 calls a second, on 32 cores. Everything was killed for 3 s. The builds ran in
turn, and the new one lacked only the brief adoptions. Every answer was checked for order.

| | before | now |
|---|---|---|
| median wait with no fault, ms | 24 to 125, 1 to 9, 1 to 3 | 1 to 28, 1, 1 to 8 |
| the members' cores were busy then, % | 99, 95, 93 | 94, 81, 89 |
| longest wait from the restart, s | 12.3, 8.7, 9.7 | 6.5, 5.7, 7.6 |
| median wait 10 s after the restart, ms | 484, 769, 328 | 2, 2, 1 |
| from 17 to 23 s after it | 21 to 448, 3 to 13, 10 to 190 | 1 to 54, 1 to 3, 1 |
| the members' cores were busy then, % | 99, 97, 98 | 95, 87, 92 |

The host withheld most CPU in each build's first run.

## What it costs

In a fleet of over 100 servers only:

- A routine raise, or a registration that follows another, waits for up to 0.1 s among 1,000 servers. A ceiling is 3 s ahead.
- A server that a change does not concern may learn of it 0.25 s later, if it was sent another just before. That includes which servers are ousted.
- A server's mark may be 0.8 s older than its view. A command that waits for the servers' files is not held up.

In any fleet under TLS, UDP that is blocked from the first handshake on is found about 0.5 s later.

## Wrong guesses, and what was left out

- **That the members stayed full because of the blackout.** They are nearly as full before it. Each gets about 11,000 datagrams a
  second, of which 7,000 are the renewals of 290 busy servers under the longest lease. The blackout only ended the little slack that there was.
- **That servers were the next loop.** After a blackout each of 45 had links to about 40 others, where it had none. Standbys and relays forward
  late calls, and each new pair shakes hands twice. But in the simulator that is about 20 links for each of 290 servers. It matters only where
  many servers share a machine. Clients go on asking relays for some seconds after service has returned, which was not traced further.
- **One handshake for both ways** would halve the largest cost that is left. But a member that starts calls every server that it has had, so that
  they can testify, and those calls would have to wait. Not built.
- **Spacing that follows a member's queue,** and not the fleet's size, needs a new layout of grants. Not built. A member of a third of a core
  thus gives each kind up to 15% of its time.
- **A small fleet's repeats** of marks and proposals still keep their pace while its servers are behind.

## What stands in the way

- **Handshakes:** 2 s of a member's CPU for 1,000 servers.
- **Routine renewals.** A busy server sends at least 24 a second, however far behind the store is, because members judge it by them. They are
  half of a small member's time, and those of the servers that are back slow the rest's return.
- **Adoption begins while servers are still registering,** after 2 to 5 s, and the balancer then moves those groups again.
