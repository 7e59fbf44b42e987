# Two revocations could together leave the store no majority

Found by reading, for [the list of the leader's checks](../decisions/checks-hold-when-applied.md). It was not shown on real
processes.

**Cause.** A revocation is refused if it would leave too few members their keys. A lock made revocations take turns, but a
caller that gave up released it while its entry was still queued. The next one then counted a member whose key was about to go.

**Fix.** A revocation carries the position at which it was checked. If another is queued, or has taken effect since, the
leader calls it superseded, and its sender has it checked again. The position is left out of the entry, so no rule of the
log changes.

**Cost.** One more attempt, in that race.

**Test.** `TestRevocationIsCheckedAgainIfAnotherComesBetween`, in the simulator.
