# Planned changes carry a closing ceiling

Date: 2027-01-08

- **Problem.** A transfer carried its source's running ceiling, which is 2 to 3 s ahead of the clock. So every move or
  handover made a whole group's time jump. client-go times its locks by timestamps, and a reader then rolled back a live
  transaction that was one second old, in 16 trials of 16.
- **Choice.** A primary that confirms a seal, or leaves, reports what it has taken in each group. The carrying entry
  saves and carries that. Without a report the running ceiling stands.
- **Deciding figure.** The largest lead after a planned change fell from 2,988 ms to 5 ms, and 16 trials abort nothing.

---

## Figures

The largest lead of any timestamp as it arrived, in ms. The runs had real processes on two shared cores: one run of
0.1.0, and the worst of three of this build. The load is 1,000 requests a second, and callers that never pause.

```sh
go test ./test -v -run 'ShiftNo|ShiftsNo|SpreadsNoLead'    # PREBUILT_TSO=PATH runs another build
```

| | 0.1.0, load | 0.1.0, idle | now, load | now, idle |
|---|---|---|---|---|
| move | 2,437 | 2,438 | 0 | 2 |
| split | 2,096 | 2,386 | 0 | 3 |
| merge | 2,962 | 2,984 | 4 | 4 |
| handover | 2,781 | 2,582 | 0 | 3 |
| drain | 2,155 | 2,370 | 1 | 5 |
| `SIGTERM` | 2,988 | 2,194 | 1 | 0 |
| the balancer's handovers | 2,549 | | 0 | |
| creation | 0 | 0 | 0 | 0 |
| creation after a deletion | 2,842 | over 2,600 | 0 | 0 |
| the same, from a group that has just failed over | 2,875 | | 0 | |

The floor is in fact put 10 ms ahead, and most of that passes before an answer arrives. The simulator's quicker machines
see up to 6.2 ms, even after 300 changes in a row.

## Options

These are reasoned, and only the chosen ones were built.

- **A shorter lead for all ceilings.** 50 ms would take 60 times the raises, and any slow sync would make time lag.
- **One bound for each server, in every renewal.** It passes the lead of a server's furthest group to all its others,
  and changes the layout of renewals. A report for each group does neither. It travels in a datagram of its own, as the
  confirmation did in a renewal, and is repeated every 100 ms.
- **One watermark for all deleted tenants.** A deletion from a group that is ahead would then lift the next group to get
  a new tenant. So such a tenant has its own record until the clock passes it. Unbounded records
  [once filled the snapshot](offsets.md), so there are 1,024, and the rest go to the watermark: known issue T95. We
  tried 8,192, and `TestTenantsThatComeAndGoLeaveNothingBehind` refused the 126 kB that they added.

## Three traps

Each is a rule of [the model](../../spec/closing.pml), and a planted bug.

- Reporting what was *sent*. A parked request keeps its values, and can send them after the carry.
- Leaving out the floor, which stands for earlier issuers. The simulator finds that within 16 seeds.
- Lowering the ceiling of a source that serves on. Its allocator keeps the higher one. Found within 32 seeds.

## A stolen key

Only the primary knows what it took, so the thief of its key can report too little. The store therefore believes nothing
below its own time plus 10 ms, or the floor plus 65,536. In the simulator that protects a busy group that follows the
clock, and a quiet one that is ahead. A busy one that is ahead goes back. To prevent that, members would have to learn
each group's bound from every renewal, on the path of every request. The same key can already give a client any value,
so [the threat model](../../docs/threat-model.md#what-an-attacker-can-do) states the new power instead.

## What still jumps

A failover has no report. An advance by less than 3 s still lifts the tenant's whole group, as promise 7 allows.

## A test that saw nothing

The first test of a creation after a deletion passed on 0.1.0 when idle. It asked as soon as the command returned, which
can be before the primary has the new floor. It now waits until the new tenant is served.
