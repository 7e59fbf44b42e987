# Timestamps lagged when ceilings were raised late

Date: 2027-01-05. Found by the outside check.

- **How it showed.** The servers were cut off from a working store for 13 s. Just after the repair, calls got timestamps
  10 to 11 s behind real time. An independent check also saw a lag of 1.07 s with no cut, after the store had changed its
  leader three times in 4 s. Order was kept.
- **Cause.** No value may pass its ceiling, and a server went on issuing just below one that real time had passed. After
  a cut the lease returned at once, but the ceilings only at the next routine raise.
- **First fix.** A server whose lease returned waited for new ceilings, but for half a second at most. That left the lag
  wherever a save took longer, and wherever no lease had lapsed.
- **Fix.** Whatever the cause, a request whose values would lag by over half a second waits for a new ceiling, which the
  server asks for at once (`core/server/catch_up.go`). It does not wait if even fresh raises leave it behind, so the
  store's answer now says how old the entry is, and which renewal the member had last seen.
- **Lost answers.** Only a server's upstream answered its raises. While saves were slow the server kept changing its
  upstream, and could miss every answer for 5 s. The member that passed a raise on now answers it too.
  `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` fails without that.
- **Cost.** If the store can save nothing, tenants pause once for 3 s, about 3 s after its last save. They used to be
  served throughout.
- **What no design can fix.** A store that saves nothing leaves a choice between late values and none. After 3 s the
  server takes the first. A longer wait would cover slower disks, but leave too little of the 10 s for a failover.
  `TestTimestampsStayNearRealTimeThoughNoDiskSaves` is expected to fail.
- **Test.** `TestTimestampsAreNearRealTimeAsSoonAsServersRegainTheStore`,
  `TestTimestampsAreNearRealTimeAfterACutThoughSavesAreSlow`, `TestTimestampsStayNearRealTimeWhileTheStoreIsSlowToSave`,
  `TestLateAnswerToARaiseDoesNotEndTheWaitForAFreshOne`.
- **Open: syncs of over 2 s.** On 2027-01-06 an independent tester saw a lag of 9 s, with one member dead and one whose
  syncs took 2.5 s. Commands were still confirmed. We tried putting every ceiling at the horizon, 5 s ahead and not 3 s.
  In the simulator that held for 22 s and not 2 s, and the lag then grew as before. It would also lengthen every
  failover's jump, so it was dropped.
  `TestTimestampsStayNearRealTimeThoughSyncsTakeSeconds` is expected to fail.

## A leader that outlasts slow syncs

A second attempt, on 2027-01-06, found four causes, and changed a rule for each.

| cause | change |
|---|---|
| A leader whose sync took 1.5 s gave way, though no majority was quick. | It stays while every majority needs 750 ms and its own sync is under 4 s. |
| Members with quick disks began the next term before a slow voter had saved its vote, in every term. | An election waits for the disks that it needs, for up to 3.2 s. |
| A raise waits for up to two syncs, so its ceilings were stale when saved. | While saves are slow, the leader puts ceilings 5 s ahead. |
| The first slow save lacks most servers' raises, and the second can end after their wait. | Requests wait 5 s, and not 3 s, if the store has just resumed committing. |

The table counts the simulated runs, of 20, in which a timestamp lagged by a second. Each run has four members and a
minute of slow disks. A sync takes between half and one and a half times the mean.

| slow disks | mean sync | before | after |
|---|---|---|---|
| all | 2.5 s | 20 | 0 |
| the leader's and another | 2.5 s | 20 | 0 |
| one, and another member is dead | 2.5 s | 20 | 0 |
| all | 3 s | 20 | 19 |
| all, and the leader dies | 1 s | 19 | 3 |
| all, and the leader dies | 2.5 s | 20 | 20 |
| one, and the leader dies | 0.7 s | 12 | 3 |
| one, and the leader dies | 1 s | 20 | 6 |

So the attempt moves the limit, from syncs of 2 s to syncs of 4 s, and only while the leader lives. It has two costs:

- **A longer jump.** A ceiling that was meant for a slow save is saved at once if the disks recover. A failover just
  then left its group 4.7 s ahead, where the guarantees said 3 s.
- **Longer waits.** Callers wait up to 5 s for each late ceiling, and one waited 6.9 s. With syncs of 0.7 s, the death
  of a primary as the leader's disk hangs took up to 9.6 s, and not 7.6 s.

The change is not in this build.

## No design keeps real time on every slow disk

Let every sync take S. Suppose that a tenant is given the value v at time T. The disks then hold only the writes that
began by T − S. Compare two blackouts of every process that leave the disks just so:

1. One comes at T − S, and the writes under way reach the disks. The clocks are right. The tenant must be served within
   10 s, and at most 7.5 s ahead. So it gets a value of at most T − S + 17.5 s.
2. The other comes at T, and the clocks are set back by S. The processes start with the same disks and clocks as in the
   first, so they give the same value. An even store keeps order whatever the clocks read, so that is above v.

So v lags by more than S − 17.5 s, however long its caller waited. With syncs of 18.5 s, every design is a second late.
A raise in this design reaches 5 s ahead at most, so with syncs of 6 s it is late whatever its leaders and timeouts do.

The argument does not cover syncs between those and the ones that work. A design could gain some of that range with a
further horizon, at the price of a longer jump or wait at each restart and failover. It could also let each member save
ceilings with no leader, so that an election delays none. Either is a new protocol, and would move the limit again.

## Two more attempts, and the verdict

Both were sketches on commit bb304fd4, run in the simulator on 2027-01-08.

| attempt | result |
|---|---|
| Put ceilings 30 s ahead, and not 3 s. | Timestamps still lagged: after 115 s of 2.5 s syncs, and after 33 s of 4 s syncs. The jump after a blackout grew from 6 s to 33 s, where 7.5 s are promised. |
| Refuse late values, and never serve them. | The four scenarios of stuck ceilings failed as not served. |

So on slow enough disks one of three promises must give: the lag, the jump after a blackout, or the 10 s. Each attempt
moves the sync time at which that happens, and pays with one of the other two. The lag harms least, since order is kept
and it ends with its cause. It stays as a limit.

## The second attempt, repeated

On 2027-01-09 it was built again, since closing ceilings have removed the longer jump from most failovers. This time the
server asks for the further ceilings. The code is [experiments/slow-syncs.patch](../../experiments/slow-syncs.patch).
The table counts the seeds in which `TestTimestampsStayNearRealTimeThoughSyncsTakeSeconds` failed.

| change | failed |
|---|---|
| The leader stays, and ceilings go 5 s ahead while saves are slow. | 6 of 20 |
| Requests also wait 5 s if a member has just said that it can commit again. | 3 of 40 |

Those three were not traced. So the lag is not gone, and callers would wait longer. The change is not in this build.

## A leader that gave way at the limit

`TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` failed under its seed 22 after a change to renewals. Its
syncs take up to 2.1 s. The leader fell silent 1.5 s into one, the others elected another, and nothing was committed for
4.6 s. A leader now bears as much more as a majority's saves take, up to 0.5 s. That delays the replacement of a hung
leader by the same time, and only where the other disks are slow. The test is unchanged.

## A primary that resumed with half of the store

Date: 2027-01-08. Found by the outside check, in `pause-zone` with four members and seed 31.

- **How it showed.** Two members and two servers were paused for 13 s. For 70 ms afterwards, one of those servers gave
  values 11.5 s behind.
- **Wrong guess.** That its 3 s wait for a ceiling had been used up. But the values were below the last ceilings, and later
  requests did wait for new ones. So the server had the wrong time.
- **Cause.** It read grants from before the pause out of its socket, and took their time for the present. The round that
  confirms a value normally shows such an error, and the value is taken again. But members grant before they have heard
  each other's clocks, and such grants carry no time. The record does not hold grants; the simulator reproduces it.
- **Fix.** Values stay until a round carries the time, or for 1 s (`awaitsTime`, in `core/server/time.go`). To keep the
  older reading instead would put a server whose clock has jumped ahead by that jump, and would not help a frozen one.
- **Cost.** If no member that grants hears a majority of the others, tenants pause once for 1 s.
- **A second cause, found by reading.** An answer to a raise can wait in the socket too. It then passed for a fresh one that
  had left the group behind, which ends the wait for ceilings.
- **R260.** Members whose clocks froze with the server's give the old time, and the others none. To demand a time from
  a whole majority would cover that. But one member that hears no other would then hold up the rounds that it is among the
  first to grant, so it was built only [later](old-time-from-grants.md).
- **Tests.** `TestTimestampsAreNearRealTimeWhenAPrimaryResumesWithHalfOfTheStore`,
  `TestAnswerToARaiseThatWaitedOutAPauseDoesNotEndTheWaitForAFreshOne`. Both failed before.
