# A successor with a backlog dropped the leader's handover

Date: 2027-01-10. Found by random runs of the simulator, seeds 741262 and 741294, before any release had it.

- **How it showed.** Under a stream of commands, `member remove` of the leader did not end in 10 s.
- **Cause.** A member that has [committed entries to apply](../decisions/busy-members.md) must not campaign, so it ignored the leader's call to
  succeed it. That call comes right behind the append that commits the last entry, so it was ignored each time. Each try stopped proposals for 0.6 s.
- **Fix.** The member keeps the call for up to a second, and acts on it once it has applied the backlog.
- **Cost.** None.
- **Test.** `TestSuccessorTakesOverOnceItHasAppliedItsBacklog`.
