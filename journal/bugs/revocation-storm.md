# Overloaded servers were revoked by the hundred, and one server got their groups

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** This is the fourth loop of [an overload that outlasts its cause](lasting-overload.md). After an
  outage, some 500 live servers were revoked in a minute, and one server came to lead every group.
- **Cause.** For the length of a short lease an overloaded server looks dead, and beside an idle one it looks as if its
  link were bad. Each revocation passed its load on, and nothing limited their number. Successors were ranked by health
  before their number of groups, so the healthiest got them all.
- **Fix.** Quick revocations have an allowance of three primaries in 10 s (`core/store/allowance.go`). A server that
  proves to be dead gives its share back after 1 s. Beyond the allowance a member is *patient*, until 10 s after the
  last time that two servers were in trouble together:
  - It bears a silence for 0.9 s, as under a lease of 1 s. The 10 s already allow for such leases in turn.
  - It revokes no server that serves over 300 requests a second for doing worse than the others, until that has lasted
    10 s. A standby's claim, or a view that is stuck, still ends that wait.

  A server that leads a quarter more than its share of the groups is now a worse successor than one that has failed
  lately. While the leader is patient, it is also worse than one that is degraded but busy. It is still better than one
  that serves nothing, or a group could pass between servers on bad links for ever.
- **Cost.** When over three primaries die at once, as with a zone, most of their groups wait 0.9 s, where it was about
  0.1 s. So does every failover for the next 10 to 20 s, and for as long as two servers stay in trouble. A busy server
  on a bad link can then keep its groups for 10 s, and not 2. The log's commands have a new field.
- **Superseded in part.** A lost zone is now [told from an overload](../decisions/quick-failover.md).
- **Tests.** `TestServersThatStallLoseOnlyAFewOfTheirPlaces`, `TestPatientMemberLeavesABusyServerAloneForATime` and
  `TestHealthiestServerDoesNotInheritEveryGroup` show the bug. The other scenarios in `allowance_test.go` bound the
  cost: with the allowance spent, eight of twelve servers and then two successors die, and service takes 3.3 s, or 6.1 s
  under `--lease 3s`.

---

## What was tried

These are the three `HalfBusyFleet` scenarios under one seed, before the clients' loops were mended.

| | failovers, from 2 s after the last fault | longest wait, s | most groups on one server |
|---|---|---|---|
| before | 4, 2, 9 | 5.2, 4.0, 6.1 | 70, 58, 38 |
| patience only for silence | 16, 0, 16 | 4.8, 1.1, 5.5 | 39, 35, 44 |
| **and for a busy server's trouble** | 6, 1, 9 | 5.5, 5.7, 5.9 | 36, 27, 40 |
| and for a claim that it holds up | 3, 1, 8 | **9.3**, 6.8, 7.5 | 31, 27, 33 |
| the row in bold, with a draft of the clients' fix | 0, 0, 1 | 0.06, 0.08, 0.6 | 27, 27, 23 |

So the store alone cannot end the overload. And a claim must not wait: it shows that tenants are not being served, and
for one server that is swamped by repeats a revocation is the relief.
