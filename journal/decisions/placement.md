# Placing groups: one weight, two passes, and when to keep still

Date: 2027-01-04

- **Problem.** Equal numbers of groups do not give servers equal loads. But loads are noisy, and each move is a pause,
  so a balancer must know when to stop.
- **Choice.** The balancer weighs each group by its rate. It starts only beyond a threshold, and places heavy groups
  before light ones.
- **Deciding figure.** Placing by count left one of 60 servers with 1.7 to 2.2 times the load that it need have. Most of
  the rules were only reasoned.
- **Superseded in part.** Several rules [were deleted](smaller.md), among them the rest after a move and the padding
  that varied with load. [An exact count](end-to-end.md#what-went) replaced the vote that found busy tenants.

---

Counting primaries is not enough. Under Zipf 1.0 the layout of `init` left one of 60 servers with 1.7
to 2.2 times what it need have (`transfer-figures.md`), and the busiest tenant alone is five servers' worth. Loads are
noisy, and every handover is a short pause, so the balancer must also know when to stop. Where no figure is given
below, we only reasoned.

**One weight, not two modes.** Evening by load when there is some and by count otherwise needs a switch, and a
cluster near the switch would flap between two layouts. A group's weight is its rate plus a padding, equal for all,
that makes up what a server lacks of 100 requests a second. The fair share leaves out servers that one group fills.

**No oscillation** has three parts. Evening begins at 15% over or 20% under the share, and goes on to a gap of 5%.
A handover carries at most 0.6 of the gap between its two servers, so that the same rule cannot send it back. And a
moved group rests for 20 s.

**Two passes.** Those rules leave two groups of 0.7 shares stuck on one server, since nobody else has room for one.
Swaps would solve it, with a search. Instead the same rule first runs as if the light groups were not there, and
then again with them: the heavy ones are parted, and the light ones flow around them.

**Finding a busy tenant.** A count for each tenant would put a map on the issue path. A majority vote takes two
words a group, and the next second counts its winner exactly. It can miss a tenant with under half its group's
load; such a group is still moved whole.

**What we got wrong.** We ran 120 random Zipf loads on 4 to 20 servers, with up to 10% of noise on each report, and
watched each for 5 minutes after it had had 90 s to settle.
- At first one report was enough for a split, and noise caused late splits in 8 of them. With the tenant's rate
  averaged, in 3. (The second trial had 20 tenants a group and the first 10, so the two are not quite alike.)
- We expected no late moves at all. There was one late episode in 8 of the 120, all with noise of 6% or more: what
  lies just under a threshold crosses it in the end. None had a second. The test allows one, and no group moved twice.
- `tso rebalance` left a new server one primary short, because its first round had spent most groups on repairs
  and later rounds put up with the rest. A round that was hindered now tells the next to go on.
- `tso rebalance` also believed a group's first report, and a process test caught it leaving 8 of 12 primaries on
  one server after a single burst. A group that is not measured yet now counts as an average one.

**Equal rates are not equal loads** where machines differ. That came later: see [pace.md](pace.md#machines-differ).

**Merging is timid**, because it destroys a group that an operator may be about to name. It waits 10 minutes, even
under `tso rebalance`, and leaves 8 groups a server. It never touches what a split made, so a tenant that was busy
once keeps a group to itself until an operator merges it.

**Pins and the pause stop repairs too.** One meaning is easier to trust than two, and service does not depend on
repairs: servers have no disks, so a group whose members are all gone goes to any live server.

**Cost.** A round runs under the leader's lock. At 600 servers and 20,000 groups, ten times the design's size,
`BenchmarkRound` took 6 to 7 ms when even or skewed, and 15 to 17 ms while replacing a gone server, on a machine with
more work than cores. We did not slice it: that is far below a lease, which the other members grant meanwhile.
