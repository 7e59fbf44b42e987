# One slow process held sealed tenants, with no deadline (RV3)

Date: 2027-01-10. Found by the review of release 0.4.0, in the simulator.

- **How it showed.** On many machines, a fifth to a third of the generators' longest calls ended at "the tenant is being
  transferred". In the simulator, one follower that took 2 s over proposals held a handover's tenants for 1.3 to 2 s.
  On real processes, a follower whose link to the leader was 150 ms late added that to one handover or split in three.
- **Causes.**
  1. A primary confirmed a seal only through its upstream, and judged that member by its grants, which skip its lock.
  2. Both primaries heard of the seal's end only from their upstreams, each on one connection.
  3. A primary that kept its lease could lack that entry for a second before anybody minded.
- **Fix.** The confirmation goes to every member. The leader sends a seal and its end to the primaries itself, in
  datagrams. A primary that keeps its lease, but lacks the end for a lease, is dismissed. See
  [the decision](../decisions/ending-seals.md), which has the figures.
- **Cost.** A confirmation is a datagram to each member and a message from each follower, where it was one of each. The
  leader sends two more messages to each primary that an entry concerns. No format or rule of the log has changed.
- **Tests.** `TestHandoverWaitsForNoSingleSlowMember`, all of `internal/lab/sim/commands/slow_move_test.go`,
  `TestConfirmationThatFitsNoDatagramGoesInFragmentsToo`, and `spec/seals.pml`.
