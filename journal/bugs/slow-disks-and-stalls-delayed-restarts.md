# Slow disks on busy machines could miss the 10 s

Date: 2027-01-10. Found on real processes, and known as D64.

- **How it showed.** Every sync took 400 ms, and the members kept stalling. Two restarts or elections of 600 took over 10 s.
- **Cause.** A vote took two syncs, so turns to campaign were long, and each that a stall spoiled cost 0.6 to 1.4 s.
- **Fix.** [Votes are not saved](../decisions/slow-disks.md), and from cluster version 6 the turns no longer allow for that. The longest of 2,400 runs took 7.1 s.
- **Cost.** None.
- **Test.** `TestServiceReturnsThoughSyncsAreSlowAndMembersStallBriefly`, under 1,200 seeds.
