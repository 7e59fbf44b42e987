# Servers that share a member's clock

Date: 2027-01-05

- **Problem.** When two store members disagreed about the time, any one server could settle it, even a server that
  shared the wrong clock.
- **Choice.** Most servers must agree. If they do not, a restart of the store waits for as long as the two clocks
  differ.
- **Deciding figure.** The options were reasoned. Under the old rule, a review sent timestamps 24 h ahead, or 52 s back.
- **Superseded in part.** The first version followed the faster clock after 4 s, which was unsafe.
  [The last section](#waiting-the-doubt-out) replaces it.

---

When the two members of a bare majority disagree about the time, [servers' clocks decide](store-time.md). A restart believed any one server
whose host name was not a member's. In Kubernetes every pod has its own name, so a review had a server vouch for its own machine's wrong clock:
timestamps went **24 h ahead, or 52 s back**. Now most servers must agree, and names play no part. If they do not, a restart waits for as long as the clocks differ; [the last section](#waiting-the-doubt-out) replaces the 4 s described below.

**What cannot be known.** Take a slow member, a fast member, and one server that agrees with the slow one. Either the fast clock is wrong, or the slow machine was reverted
with that server on it. The two look the same. So with one server, a restart must risk going back, or risk a drag, or wait. The first is never allowed.

**Options.** Only the last was built; the others are reasoned.

| rule | why not, or what it costs |
|---|---|
| Compare host names, as before; or kernel boot IDs | Pods have their own names. Virtual machines have their own kernels, and still take their time from one hypervisor. Neither stops a stolen key |
| Any two servers, or most of those that answer | The servers on the reverted machine start with its member, so they answer first. Two of them would send timestamps back |
| Most listed servers, and wait for them without limit | It never drags and needs no timer. But three machines that each run a member and a server would stop, with one machine down and two clocks a second apart. That breaks the 10 s |
| **Most listed servers, or after 4 s the faster clock** | It never goes back, and keeps the 10 s. A fast clock drags timestamps if most servers are late |

The servers' clocks now go through the same median as the members', and a member no longer passes on a server's reading, only that it hears a server.

**A wrong first version** asked the servers only once the members could not outvote the clock. One member then waited its 4 s, and the leader, which had only just forgotten a dead member's clock,
waited 4 s more. That missed the 10 s once in 3,000 seeded runs with extra faults of clocks. The servers are now asked as soon as any two members disagree.
A second miss, in 6,000 such runs, had a clock wrong by just the 1 s that counts as agreeing. The one member that heard a server saw no disagreement and asked nothing, so the others never began their wait.
Any renewal now begins it.

**What got worse.** One server on a machine of its own used to prevent a drag, and now most servers are needed. So a blackout can drag timestamps if one member is missing,
another's clock is fast, and most servers start over 4 s after the first. The judge has to allow that (`observeWalls`). And going back now takes slow clocks on most servers,
where it took them on all that were reachable. The 4 s are twice a restart's own wait, and leave 6 s for the restart; we tried no other length.

**Checks.** In about three seeded runs of eight, a server shares the clock of the member whose clock may be wrong. The judge used to excuse any drag once a member and one server were both fast,
which is the very case; it now takes two servers. The old bug, planted, is caught at seed 193.

In 3,000 runs with extra faults of clocks and no excuse in the judge, made before the second miss was mended, the old rule dragged timestamps 6 times and the new one 7 times. So the new rule does not make drags rarer.
What it gains is that no minority of servers can send timestamps back. With the excuse, the judge allowed a fast member's lead in 186 of 6,000 such runs, so it was wider than it need be. It now applies only to the member that leads the restart.

## Waiting the doubt out

"It never goes back" was wrong. A forced search of the simulator found a restart that followed a clock a day fast, and a second restart, from an old disk, that
knew nothing of the first. Timestamps went back a day. No rule can both follow an unverified clock and survive that, so a restart no longer follows one.

It waits instead, as Spanner's commit wait does. If two clocks differ by D and nothing has been issued for D, then the slower clock has passed all that the faster
can have allowed, whichever is right. The wait is 5% longer, since a monotonic clock may run fast. That needs no timer, and it removed the 4 s, a field of the heartbeat, and two exceptions: the drag for good, and this reversal.

**What got worse.** With one server and a clock that is a day wrong, service used to return in 10 s, and now waits for an operator or more servers. The 10 s are not owed
in that case, and the judge says so (`tellsTime`). Clocks 5 s apart still meet them. Two scenarios that used a day now use seconds, one with a tied vote now waits, and two new ones keep the larger errors.
