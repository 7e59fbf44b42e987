# A member that started under slow clocks kept their time

Date: 2027-01-10. Found by seed 850 of the simulator.

- **How it showed.** A new primary gave a timestamp that was 1.8 s behind, where 1.05 was allowed.
- **Cause.** Two members' clocks were set back a day, and one of those members started meanwhile. When its clock was put right, it took that
  for a jump, and kept the old time, which one member's clock still showed. Members that had run throughout followed at once, since the store had
  been there before. The other slow member then restarted, and learned the old time from the first. Two grants of three so outvoted the right time.
- **Wrong guess.** That the ceiling held the value back. A print of the time's last five digits hid a whole day.
- **Fix.** A member also follows at once if its log has been beyond its old time, to within 5 s of the new one. That is the first rule of
  `walltime/jumps.go`, on other evidence. `spec/jumps.pml` needs each of its parts.
- **Cost.** None that is known. Timestamps may already have gone that far.
- **The rest (KN23).** The log's time stands still while clocks are set back, so that applied only if they returned within 5 s.
  But the horizon goes on at half speed, by the time that leaders count. `Horizon.Reached` works that time out again, and the
  member goes by it. No format changes. Time for which the store was down is not counted, since nothing measured it. After a
  long blackout under slow clocks, their return is therefore judged like any other jump.
- **Tests.** `TestMemberThatStartedUnderSlowClocksFollowsThemBackToWhereItsLogHasBeen`, and
  `TestMembersThatStartedUnderLongSlowClocksFollowThemBackAndNoFurther`. The second replaces a test of package `walltime` alone,
  which gave the member no evidence by which any rule could tell the return from a wrong jump.
- **Also open** (ZG1), with no test yet. Clocks that were set back by 10 s for 25 s were not followed back. `Tick` replaces `highest` once the slow clocks pass it, where it should first carry it forward.
