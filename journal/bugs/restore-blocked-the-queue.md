# A restore that waited for clocks held up every other command

- **How it showed.** Seed 183893724474640 at 792e9bcc, the one failure in 34,743: the store confirmed almost no command
  for 16 s, and said that "commands come faster than the store can save them". Timestamps were served.
- **Cause.** A restore needs a time that is surely not early, so the leader proposes none while the members' clocks
  disagree. That takes one member of four down, and a wrong clock that another shares with half of the servers. The
  restore stayed at the head of the queue until all of them were refused, after 2 s, and its repeat did the same.
- **Fix.** Such a restore leaves the queue at once, with a refusal that names the clocks. It is marked as busy, so it is
  repeated as before. Nothing changes in the log.
- **Test.** `TestRestoreThatWaitsForClocksHoldsUpNoOtherCommand`.
