# One member's broken link held back a standby's claim for a whole lease

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** `TestMemberThatHasNeverHeardAPrimaryDoesNotHoldBackAClaim` failed under 6 of 70 values of
  `-sim.seed`. In the one that was traced, the claim was sent ten times a second and had no effect.
- **Cause.** A member drops claims against a primary that has just fallen silent, since a failover will follow. But none
  follows if only that member has lost it. The standby sent its claims to that member alone, which dropped them for up
  to 3.3 s. In the scenario, one renewal that was already on its way was enough.
- **Fix.** A standby sends a repeated claim to each other member in turn as well. None of 300 seeds then failed.
- **Cost.** One more message every 100 ms, while a claim is repeated.
- **Test.** `TestMemberThatHasJustLostAPrimaryDoesNotHoldBackAClaim`.
- **Attacked.** An independent check read the change and found no fault. The test fails without the fix.
