# If over three servers fell sick together, none was dismissed

Date: 2027-01-10

- **Found by** the test of moves and failovers, on real processes. It came with [the budget of dismissals](../decisions/one-budget.md), and was never released.
- **How it showed.** Seven servers of 21 got a path of 40 ms each way, while the balancer was paused. They kept all their groups for the whole run, and a third of the
  calls took 300 to 700 ms. Release 0.4.0 replaced them in 1.3 s.
- **Cause.** The budget was all or nothing, and what it did not cover was left to the balancer, which a pause or a pin stops.
- **Fix.** A server beyond the budget has 3 s to hand its groups over, and is then dismissed. One with a slow path is dismissed at once, since no successor
  inherits that trouble.
- **Cost.** A store that is wrong about many stalling servers dismisses those that still lead groups 3 s later.
- **Test.** `TestSickServersBeyondTheBudgetLoseTheirGroupsThoughTheBalancerIsPaused`, in `internal/lab/sim/sickness`.
  `TestQuietServersThatFallSickBeyondTheBudgetHandTheirGroupsOver` now counts dismissals a second sooner, before the fourth server's 3 s are up.
  It also demands that the fourth has handed over by then, and that nobody else is dismissed in that second.
