# A leader on slow disks was deposed for a save that had ended

Date: 2027-01-10. Found by `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember`, under one or two seeds in 100.

- **How it showed.** Every member's syncs took 0.7 to 2.1 s. A timestamp was 1.0 to 1.4 s behind real time.
- **Wrong guess.** That a raise's answer was lost, as the test's name suggests. We traced one failing seed, and there the store changed its leader.
- **Cause.** A member's time for a save is the longer of its last one and its present one. The leader's last had taken 2.02 s, and the
  others' 0.96 s at most. So it counted as unhealthy, and later as hung, for the whole of its next save. The election took several syncs,
  and nothing was committed for over 4 s. [An earlier fix](lag-after-a-cut.md) had only moved the limit from 1.5 to 2 s.
- **Fix.** Where every majority has another slow disk, a leader is judged only by the save that it has under way (`judgedSyncTime`).
  A first version counted the leader's own disk, so that in a bare majority it excused itself. `TestLeaderWithASlowDiskDoesNotPutOffARestart` caught that.
- **Cost.** Among disks that all take over 0.3 s, a leader whose own takes two or three times as long may now stay.
- **Test.** The same one, whose seed 3 failed just before the fix. Seeds 1 to 200 passed with the first version, and 1 to 100 with the second. None had an election.
