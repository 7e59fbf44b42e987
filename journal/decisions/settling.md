# A balancer that acts on what it knows, and settles

Date: 2027-01-10

- **Problem.** On shared VMs the balancer made 60 to 300 moves a second with no fault. Zones were only names, yet most
  moves followed a zone. The rest relieved servers whose hosts stole their CPU, and evened out the whole fleet after
  each.
- **Choice.** A distance counts only if chance cannot explain it. A strained fleet starts only the moves that it needs,
  and if those keep coming it starts the ones that do most. A recovered server is used sooner, and loaded by steps.
- **Deciding figure.** Twenty servers on shared VMs made 1 and 2 moves a second with no fault, in two runs, against 85
  and 116 for 0.4.0. **Under five a second is missed** in the simulator where hosts really overload several of 60
  servers each second.

This supersedes "Finding a client's zone" in [primaries follow their clients](primaries-follow-clients.md), and a part
of [the shares of recovered servers](recovered-servers.md#shares).

## Finding a zone

The promise that Go clients find their zone stands, so following only told zones was no choice. These were weighed:

| rule | why not |
|---|---|
| the nearest server's median must beat the others' quickest | A real distance would never show under more noise than itself. |
| a server compares its nearest member with its quickest round | The same mistake again: the quickest of six against the fourth. |
| a server believes guesses only if its members are apart | A server whose zone has no member would keep all its tenants. |

If two peers are equally far, each of the quickest of all their samples is one peer's with a chance of its share of the
samples. So a long run of them is evidence under any noise, and grows with the samples if the distance is real. With a
bar of one in a thousand, 10 surveys of 5,000 were still misled, and one simulated run of seven. With that bar for each
pair of peers, none of 5,000 and none of 20 were. The old conditions stay: twice as far, and by 0.3 ms.

No client can tell a distance from a queue that never empties, and older clients still guess. So a server believes a
guess only if its members are apart by the same test, or if its queues are under half of its quickest round.

[Chance also gave homes to quiet tenants](../bugs/chance-gave-tenants-a-home.md) whose clients were told their zones.

## Each change's own gain

The scenario is `TestBalancerSettlesOnSharedHosts`, with the flags of `experiments/shared-hosts.patch`. Every machine
loses 20 to 60% of its time in spells, for a seventh to a fifth of the run. Each figure is one run under seed 1, from
second 20 on, and counts changes of standbys too. *Noisy* has two queues of up to 40 ms on every path, and 55% load.
*Tight* has 20 ms and 70%, so that most spells really overload their server.

| operations a second; p99 in ms | noisy, 20 servers | noisy, 60 | tight, 20 | tight, 60 |
|---|---|---|---|---|
| before | | 85.1; 494 | | |
| no zone from noise | 1.8; 255 | | 6.4; 384 | 37.1; 798 |
| and nothing optional under strain | 1.0; 262 | | 4.7; 332 | 23.8; 770 |
| and the pace, with no exception | 1.0; 262 | 3.6; 362 | 4.3; 334 | 6.0; 745 |
| and full relief after 3 s of trouble | | | | 9.4; 740 |
| **or after 0.8 s** | | **3.8; 378** | | **15.0; 789** |

The last two rows came after other changes to seals, so their waits do not compare strictly with those above. The last
also has a higher limit on the bar of the next section, without which it was 13.6; 777.

## The pace

A relief takes a quarter to a half of a server's load, which is about ten groups. In a trace, the heaviest quarter of
the handovers carried two thirds of the load. So the planner keeps an allowance of an eighth of the groups, which
returns at three a second. Once that is spent, a handover's weight times the square of the gap must pass a bar, which
rises with the debt. In the planner's model, troubles of 0.7 s at two of 60 servers a second cost 35 moves a second
before, and 3 now.

**The pace with no exception has the best figures, and lost.** It left 555 requests a second on a server that could read
400, with nothing to end that while the fleet stayed restless. An overloaded server must be relieved within a second. So
trouble that has lasted 0.8 s is relieved in full, and a fleet in which that happens all the time passes five moves a
second. That variant is commit 149ced5b0.

**What it costs.** Once the allowance is spent, a server's lighter groups leave up to 0.6 s later than its heavy ones. A
fleet that is always strained never follows its clients, even between real zones, and merges nothing. Jitter of over 20
ms at half of the busy servers is enough for that. ([Superseded](../bugs/strained-fleet-never-follows.md): it now follows them.)

**Wrong guesses.**
- That changes of standbys should count against the allowance. Those after a zone's return spent it, and the returned
  servers stayed half idle beside overloaded ones. `TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns` failed 6
  seeds of 12, and now none. Handovers from a server with over 15% too much are free for the same reason.
- That a share should rise only after a whole second without a symptom. An idle server on a host that steals half of its
  CPU has round trips of 2 to 14 ms, so that shows nothing. Only load does.

## On shared VMs

Twenty servers had a million requests a second, through the faults of `experiments/peak/series`. Each pair ran in turn,
with that hour's other changes.

| | first pair: this; 0.4.0 | second pair |
|---|---|---|
| moves a second with no fault | 2; 116 | 1; 85 |
| the same, through all faults but the blackout | 12; 72 | 6; 87 |
| generators of 26 whose longest call with no fault was in a transfer | 1; 23 | 0; 0 |
| the median generator's longest wait outside the blackout, ms | 1,409; 908 | 722; 926 |
| the echo's | 457; 342 | 283; 310 |

The first pair's worse tail had several causes. The balancer's was
[a recovered server that was loaded at once](../bugs/recovered-server-stayed-idle.md).

## What stands in the way

- **Fewer moves hardly shorten the longest wait.** In the simulator it is 2 to 3 s among 60 servers with every variant.
  In a trace, the slow calls were at servers that had been relieved to about what they could read, and whose backlog
  then drained slowly.
- In a fleet that mostly queues, a server is cut only at three times the median queue, which can take a second.
- Following real homes takes thousands of moves. At 3 million requests a second it makes 7 a second in the third half
  minute. At 10,000 it makes 91, since quiet tenants show their homes late.
- A new leader of the store knows no shares, and has a whole allowance.
