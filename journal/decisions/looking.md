# Looking at millions of tenants

Date: 2027-01-08

- **Problem.** Every command that read, and every one that waited for 2 s, fetched all the tenants. With 400,000 of
  them, 32 `tso tenant show` at once stalled tenants for 3 s, and stretched a failover to 7 s.
- **Choice.** A command asks only for what it prints. Lists come in pages of one moment. All readers take turns, and so
  do the repeats of commands that have waited long.
- **Deciding figure.** Beside those 32 commands, the longest wait fell from 3,047 to 102 ms, and that of a failover from
  7,113 to 213 ms.

---

Every figure is from `tso-lab bench readers --secure --groups 20000`, with 2,000 requests a second. Four members, six
servers and the load **shared two cores of a busy VM,** and the commands had a third. With no command at all, the
longest wait ranged from 32 to 167 ms, and that of a failover from 131 to 377 ms. So these runs show effects of seconds,
and cannot show one of 50 ms. [experiments/readers](../../experiments/readers) is the measurement for an idle machine.

## The design

- **An outline** has the store, the servers and one subject. It takes no pass over the groups.
- **A summary** needs that pass, for its problems and totals. A member makes one *survey* for all the readers who are
  waiting, in events of 512 rows, and then rests nine times as long, or 100 ms at most. It copies no tenant, since the
  catalog never changes a group's list in place.
- **A list** is one survey, sent on one stream. The command packs the tenants as differences, in memory and then in a
  file, and prints only when it has them all.
- **Older commands** still ask for the whole. They get it one at a time, and those who waited together share its bytes.
- **The calls of one command share their connections,** since a handshake costs a member more than a call does.

These came in one change, so none has a figure of its own, except the fourth: see the middle column below.

Two options were reasoned about, and not built. *Pages with a cursor* would hold nothing at the member, but a tenant
that moved between two pages would be listed twice or never. *Printing pages as they come* needs no file, but a list
that fails halfway could not begin again at another member, and a slow pipe would keep the member's turn.

## Before and after

400,000 tenants, and 32 readers who each repeat `tso tenant show`. One run each.

| | 0.1.0 | its commands, new members | new |
|---|---|---|---|
| longest wait, without; with the readers, ms | 58; 3,047 | 60; 59 | 57; 102 |
| the same in a failover | 155; 7,113 | 285; 85 | 339; 213 |
| the same after two members return | 1,385; 8,550 | 1,697; 1,844 | 1,978; 1,463 |
| a member's peak with the readers, MiB | 1,274 | 224 | 198 |
| commands that ended before the outage | 0 | 4 | 383 |
| `tenant show` alone, ms | 1,417 | 1,014 | 29 |
| `tenant list` alone, MiB | 217 | 209 | 54 |

`TestCrowdOfCommandsStallsNoTenantUnderALeaderOfTheFirstRelease` shows the old stall (O116) with a million tenants on
three busy cores. Its longest call took over 3 s in three runs of four. With today's build it took under 0.1 s in three.

Most of the old `tenant show` was a wait for the primary to report a quiet tenant's load. It now prints the load only if
the store has it, and names `tso top --tenant` otherwise. The store also has it where the reports prove it zero: the
group was idle, or the list of busiest tenants had room to spare.

## The largest catalog

The target was 10 million tenants, but the catalog's limit is 4 million. These are three runs with 3,999,000, each
command alone. The host was at its busiest in the second.

| command | ms | peak MiB |
|---|---|---|
| `status` | 58, 257, 38 | 29 at most |
| `tenant show` | 37, 48, 20 | the same |
| `group show` | 28, 105, 20 | the same |
| `server show` | 48, 230, 76 | the same |
| `member list` | 37, 58, 22 | the same |
| `group list` | 296, 902, 278 | 54, 57, 58 |
| `status --json` | 511, 1,214, 486 | 77, 87, 75 |
| `tenant list` | 1,711, 3,111, 1,524 | 83, 91, 89 |

The 29 MiB are the benchmark's own, which Linux counts as a child's least peak.

In the third run, 24 readers of all kinds and 24 waiting commands raised the longest wait from 32 to 81 ms, that of a
failover from 172 to 205 ms, and a member's peak from 710 to 828 MiB. They also stretched the wait after two members
returned, from 3.8 to 7.4 s. Most of that is the time in which a member reads its disk, before it listens: 2.4 and 4.9
s. It shared its two cores with the members that answered the readers, so we expect less on separate machines.

A run with 200 readers and 200 waiting commands on one core missed by far. Their 1,600 handshakes began just after
a restart of the store, leaders were deposed, a tenant waited 2.9 s, and 125 of 1,844 reads failed. The benchmark now
makes its outages last.

In that order, the same crowd failed no command, but still missed the target of 50 ms. The longest wait rose from 46 to
165 ms, that of a failover from 114 to 556 ms, and that after two members returned from 4.1 to 7.2 s. A member's peak
rose from 698 to 744 MiB. Servers that compete with the members for a core choose longer leases, which may explain the
failover.

## Waiting commands wrote to the log

At first the benchmark made commands wait only while the store had no leader. When it made them wait beside a leader,
for a member that never starts, a second cause showed. The leader repeats a busy command twice a second, and each repeat
is a log entry. These runs have 400,000 tenants, and 200 commands that wait for 23 s.

| | the log's length afterwards | members' cores in a failover | its longest wait, ms |
|---|---|---|---|
| no commands | | 0.5 | 158, 199, 131 |
| before | 8,651 | 1.38 | 660 |
| repeats take turns, 40 a second | 2,449 | 1.20 | 347 |
| and a member that names a leader is asked every 2 s, not every 0.5 s | 2,331 | 0.95 | 207 |

Only a command that has reached the longest pause takes turns, so one that waits for a single transfer is never behind a
stuck crowd. Most of the entries that remain are each command's first seven tries. An attempt that ends its command
passes the turn on at once; otherwise 200 commands would need 5 s to end. The price is that beside 200 stuck commands,
another that has waited for over 0.6 s is tried only every 5 s. And a command that has waited for 8 s may find a new
leader 2 s late.

We did not try to refuse a busy command before the log. That would take a second copy of the catalog's checks.

## Left as it is

A create without `--group` sorts every group, in every member. The benchmark's creates name a group, and so avoid that.
It is a [known issue](../../docs/known-issues.md#many-commands-at-once).
