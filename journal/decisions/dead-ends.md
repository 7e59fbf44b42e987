# The last misses were dead ends, not sums

Date: 2027-01-05

- **Problem.** About one simulated run in 7,500 missed the promised 10 s, and we had put that down to waits that add up.
- **Choice.** We made each run report its longest wait, and traced all 14 slow runs. We mended the dead ends, in which a
  wait had no bound, and then shortened the waits that most sums share.
- **Deciding figure.** Of 72,000 seeds, 8 missed and only 6 more waited over 8 s. Sums would have given many more near
  misses than misses.

---

## The misses

The seeds are those of commit c1d6ef6. No run gave a wrong timestamp.

| seeds | cause | rule now | test |
|---|---|---|---|
| 9003001631, 9003001868, 9008005567, 9009004809 | Servers left a second store, which then won them back with its addresses. An empty view had no membership to testify with | The empty view keeps the real membership, in place of a field beside it | `TestServersThatHaveLeftASecondStore…` |
| 9004004410 | An operator took the only reachable server out of a group, before a new client had heard of that server | The store names a server at random to a client that asks with the right route | `TestNewClientThatReachesNoServer…` |
| 9000004001 | A client kept a second store's addresses, since those members refused and were not silent | Refusals count as silence does | `TestClientLeavesASecondStore…` |
| 9006005638 | A restart's leader committed the addition of a member, and so lost its majority. The newcomer began its 2 s only then | A leader that admits nobody yet does not start that wait afresh | `TestMemberThatCameLateToARestart…` |
| 9001004882, a near miss | A late grant made a server ask a survivor for more, so a restart waited out its doubt of the time twice | A survivor grants nothing during that wait | `TestSurvivorsGrantsDoNot…` |
| 9011002421 | The judge's error. Two of four members were up. A restart had lost the fourth's addition, but had not opened its era | The judge counts by the committed members until the era opens | |

We traced two of the first four seeds; the others ended in the same state. The five tests fail without their rules.

Afterwards, 7,125 fresh seeds with a plot or a change of members missed nothing, and one waited 8.4 s. That is too few to give a rate.
One failed by another error of the judge: a client was told of another cluster 3 ms after the real members had returned, in a reply sent before.

## The sums

- **A restart's two waits overlap.** A member that has kept running knows when its own grants end. Only its start hides
  grants, so the 3.3 s count from there, and no longer follow the 2 s.
- **Vacant groups wait 300 ms** after the last server has taken its groups back, and not a fixed second.
- **A member does not copy a later log while an election is moving.** It left Raft to save the log, and lost the vote.
- **A client with only streams** spends a second on a silent member only until the store counts as failing.

To see the tail, we forced every run into a siege, four in five into a restart, and seven in ten onto sluggish links and disks.
The forcing is not in the repository. The second row also has other changes, to forwarding and to the view's feed.

| longest wait, of 3,000 forced runs | 5 s | 6 s | 7 s | 8 s | 9 s or more |
|---|---|---|---|---|---|
| with all but the 300 ms | 294 | 67 | 13 | 1 | 0 |
| with it | 222 | 52 | 7 | 2 | 0 |

Each second makes a wait about five times rarer. What is left is a restart of about 4 s, and then two or three successors that are
struck as they take over, at about 1.5 s each under a fixed lease of a second or more. So a sum of 10 s remains possible.

## The second hunt

Of 120,000 seeds at commit 389ce9f, 4 failed and 5 more waited over 8 s. No run gave a wrong timestamp. Each test below
fails without its rule.

- **9154004988.** A member was added during a restart that doubted the time, and waited the whole doubt out again. That
  wait only keeps the new era's number above a lost era's. So it now counts from the starts of a majority, and nothing
  begins it afresh (`TestBriefCutDoesNotMakeARestart…`).
- **9153016708, which waited 9.9 s.** One standby served for a hidden primary, but took turns with two silent servers.
  It now keeps the turn and needs no token (`TestStandbyThatServesForAHiddenPrimary…`). That replaces a rule for backlogs.
  Over six seeds of the scoreboard, `zone-port-42` went from 4.0 s in each to a mean of 3.5 s and a worst of 6.0 s.
- **9156013805.** A relay that had just been dialled counted as returning from an outage, and so was spared retries for
  2 s (`TestLostRequestIsRepeatedToARelay…`). The call was of the second round, and had waited 3.4 s.
- **9153017651** was the judge's error about a reply in flight, which had been mended since.
- **9151001175 was [mended later](../bugs/impatient-caller.md).**
  The primary lost 13% of its messages and delayed the rest by up to 70 ms each way, which
  is just too little to be replaced. It answered confirmed requests in about 0.4 s, and the caller gave up every call
  after 106 ms. No server knows a caller's deadline, so any threshold leaves such a band. The judge does not excuse it.

An independent check had found three rules about clocks that no short test needed. All three are needed, and each now
has a test and a planted bug. Without the leader's wait, or without the votes of unlisted servers, a timestamp goes
back. Without the wait before an era, a lost era outranks the new one.

`TestServersThatAreAllLossyButOne…` allows 5 s, and fails under 5 of 300 values of `-sim.seed`. We read four. In two, one
lossy server claimed the group from the other, so the 2 s of evidence had to be gathered twice. In two, the lossy server
had over 100 requests a second, more than the healthy one. [Such a server is left to the balancer](judging.md#the-cascade-that-we-built),
which the scenario has paused. We changed neither. A member that refused the claims of a server that it
hears badly could refuse for ever the only one that clients reach (reasoned).

## The third hunt

Of 291,781 seeds at commit 65cf50d, 7 failed and 10 more waited over 8 s. No run gave a duplicate or backward timestamp.

- **9316011112 and 9317002835** showed that our mend for the relay was too narrow: it held only while no datagram
  arrived at all. Now no server that answers on a stream is spared retries (`TestLostRequestIsRepeatedToAStandby…`).
- **9316019892.** A new client on streams spent 2 s on silent members. It learned the members from a live one, and drew a
  silent one again. It now stays (`TestClientStaysWithTheMember…`). These three calls had waited 3.4 s, in the second round.
- **9309006126 and 9312016533** were the judge's error. A suspended tenant waited for a member that was leaving. Once that
  member had returned and left, the judge forgot that it had been out of reach.
- **9312011639** was the judge's error too. In a restart that had lost entries and had not opened its era, it measured a
  timestamp's lead against the wrong group.
- **9309017126 is a new excuse.** One member died with its clock a day ahead, and 51 ms later a second member's clock
  jumped as far. The last readings of most clocks were then wrong, and timestamps jumped by 2.7 s. No member can know that a dead
  one's clock was put right. So the judge counts a member's clock as fast for 5 s more, and the guarantees say so.
- **9310033639 lost a confirmed create.** Three empty members of four had begun to form a cluster when they heard the
  fourth. They copied its log, and so restarted the store from one disk, where a restart needs most. An empty member
  now leaves Raft when it hears of a cluster from another era (`TestEmptyMembersThatHaveBegunToForm…`).
- **9311019686 and 9313018928** waited over 9 s: a restart, and then successors that failed in turn. Those are sums, and
  are not mended. In 9315024296 the client knew the address of no reachable member, so its 11 s were not owed.

## The fourth hunt

Of 371,024 seeds at commit 490ba75, two failed as if the store had lost data.

- **9406023594 lost a confirmed move,** in the same way as 9310033639. With that mend, the run is the same until the two
  forming members hear the fourth, and there they leave Raft.
- **That mend was too narrow,** as a scenario showed and no seed did. Once the forming members had saved an entry, their
  disks no longer counted as empty, and 10 of 12 timings lost a create. Now a log that was begun after the cluster of which
  its member hears counts as empty (`TestMembersThatHaveAlmostFormed…`). Our first try discounted every log without the
  cluster's first entry, and so refused the cluster's own oldest disks (`TestDisksFromBeforeTheClusterFormed…`).
- **That mend also hid a planted bug,** "an empty disk counts toward a restart". The bug now breaks both rules.
- **9418012090** was the judge's error. The real store and a second one restarted together and elected in the same term,
  since eras come from the clock. The second election overwrote the judge's record of the first. It now keeps both
  (`TestJudgeTellsApartTwoStores…`).

## Not done

These were only reasoned.

- Halving the second that a lease lasts after a failure would shorten each of those links. But an operator fixes a long lease because the machines stall.
- A restart that cannot tell the time still waits. Two clocks alone cannot say which is wrong, and [following either is unsafe](shared-clocks.md).
- A member that comes late to a restart can still interrupt its election, with a later era. That cost 0.7 s in the run that we read.

`FuzzClient` passed its first 12,000 seeds and failed 2 of the next 60,000. In both, its servers redirect requests in forward mode, which real servers never do.

## The hunt at 490ba75

Of 371,024 fresh seeds, 11 failed, and none gave a duplicate or backward timestamp. Six others waited over 8 s.
These nine missed the 10 s, and are [traced elsewhere](last-misses.md): 9407002978, 9407012461, 9407027968, 9408013365, 9412009246, 9414014973,
9417008512, 9419011009 and 9419019328. The other two are 9406023594 (a lost entry) and 9418012090 (a changed store).

## Disks that take turns at being healthy

`TestTwoPrimariesThatDieInTurnDoNotEachCostALongLease` missed the 10 s under seed 3. Every member's syncs took 125 to 375 ms there, around the 300 ms at
which a disk counts as unhealthy. So two followers whose last syncs had been lucky turned away from the leader, and the election cost 1.6 s and chose the same leader.
A follower now turns away only if its own sync takes under 150 ms. Under 60 seeds the scenario failed at least 6 times before, and now never, with a longest wait
of 9.6 s. The price, by reasoning: where all disks take 150 to 300 ms, a leader with bad links is no longer replaced for them.
That price broke the 10 s, and [the rule was replaced](audit.md#three-late-changes).
