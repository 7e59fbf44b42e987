# Changing the store's members

Date: 2027-01-04

- **Problem.** The store's members were fixed for life. Raft can change members, but leases and restarts from old disks
  lie outside Raft.
- **Choice.** Members change one at a time. A lease is granted by one membership only, and the next change waits until
  every member has saved the last.
- **Deciding figure.** In the two models, each of 7 and 9 rules gives a wrong answer when it is dropped. Through ten
  changes on real processes, no call waited over 22 ms.
- **Superseded in part.** The rules for which membership a restart believes
  [were replaced](witnesses.md#which-membership-is-in-force). A store now has [four or six members](four-members.md),
  and a removal [assumes no disk destroyed](../bugs/removal-assumed-a-disk-destroyed.md).

---

The members were fixed for life. To grow the store or move it took an outage, a restore and a restart of every client.
Raft can change members one at a time, but two things here lie outside Raft: a lease is a majority's grants and is in no log, and a restart
believes disks that may be old copies.

## Leases

The plan was that a grant names its member's membership, and a server counts grants of one membership only. That splits every round while
members apply the change at different moments. We turned it round: a renewal already names the server's view, so a member refuses a round from before the last change
that it has applied, and a member that lags still counts. No format changed. The server gets the change as a delta and renews at once, within the lease that it holds.

`spec/members.pml` checks that (8,164,663 states), with a counterexample for each of 7 rules. We had listed an eighth, that a server abandons its open rounds
at a change. The model found no wrong answer without it. The code still does it, because grants are counted by their place in the list of members.

A server also renews with a newcomer before it counts, and the leader waits until it hears as many servers as the leader does. With one of three members dead, every lease needs
the fourth's grant from the moment that it is added, so a handshake or a firewall then would stop every tenant. This is reasoning; we did not try it without.

## Old disks

`spec/disks.pml` asks whether a restart can leave the running store alive. It has 9 rules, each with a counterexample. Three were not in the plan.

- **Saved must mean saved as committed.** Raft counts votes by the membership that a member has applied, and we do not sync a new commit index. So a change now costs each member one more sync.
- **A removed member must not vote in a restart.** The first search failed on this. An offset is used once every *member* has saved it. A removed member's vote then elects an old disk that lacks it.
- **An offset waits for a removed member** to save its removal, for the same reason.

One rule, that a member shuns a restart whose log lacks its own membership, gave no counterexample with two entries before the last restart. It needs four: an addition, a removal,
a restart that elects a leader but never opens its era, and an announcement. The search follows that one order too. With three entries in any order, a search took 404 s and found nothing (10.9 million states).
That was before the model let a member be told that its last entry is committed.

Two disks from before a change can still start a second store, and nothing inside the store can see it. The guarantees and the commands say to destroy such copies.

## Removing a dead member

The next change must wait for a removed member to save its removal, which a dead one never does. We considered a flag for that case. But a dead member is the
usual reason to remove one, and the operator must destroy its disk either way. So removing a member that is down is itself the declaration, and the command says so.
A false declaration does harm only together with an old copy of another disk: simulated runs without old disks declare every disk destroyed, and keep the promises.

## Clients

These were only reasoned about.

1. **Send the members with a redirect to the store**, when the client needs them. A client whose whole group has died gets no such redirect, and under TLS it needs the store for tickets.
2. **Send them with routes.** Every request would need more padding for ever after, and fewer would fit a datagram.
3. **A tag in each reply**, in a byte that was spare, and one request when it changes.

We chose 3. The answer is an ordinary route, so it names three members. Any three of at most six include one of every majority, which is why a store has six members at most.
Our first version failed a test on real processes: a client that was idle throughout never saw a tag, and its ticket had expired. A client whose store is silent now asks the servers that it knows.

## What the simulator found

- A removal was committed, but only the removed member knew that when the power failed. The two that remained needed its vote, which it may not give.
  A member that has been told of a committed change, and finds it in its own log, now restarts with it applied.
- A restart lost a removal, and a newcomer whose `--peers` lacked the removed member then refused its own disk. A disk is now refused at the start only if it shares no member with `--peers`.
- A member was removed and added again, and then started from a copy of its disk from in between. It would not vote, and a store of two waited for ever (seeds 600005140 and 600022402 at e7674b8).
  It now votes for a candidate that has applied its return. A still older copy could always vote, and `spec/disks.pml` has the new rule.
- Entries that followed a removal into the log were committed by the old majority, since Raft counts by the membership that it has applied. One of them was then on only one of the
  remaining members, whose disk went back, and a `--strict` restart lost it (seed 600019123 at e7674b8). To wait for the removed member would not help, since its log cannot be elected.
  So a leader now proposes nothing until it has applied the update. Servers and operators repeat their proposals anyway.
- The answer to a client's search for the store looked like good news, and ended the slow probing that an outage calls for: 1,374 datagrams, against 320 before the outage.

## Waits

`tso bench --fault change-members --servers 4 --rate 5000 --clients 16` grows the store from three to five and back, kills the leader, and replaces all three members: ten changes in about 11 s.
These runs shared a machine with a load average of 50 to 120 on 32 cores, so the steady waits are long, and the leases probably were too. No run had a failover.

| | longest wait before, ms | longest wait during, ms |
|---|---|---|
| Go client | 10.7, 6.9, 8.4 | 15.0, 7.6, 13.6 |
| Go client, under TLS | 9.7, 11.1 | 13.3, 12.6 |
| HTTP | 18.5 | 21.3 |

In the simulator, the same sequence under a lease of 30 ms keeps every wait within 10 ms.
