# A new leader's log overtook its heartbeat, and the store halted

Date: 2027-01-10. Found by running the scenarios under more values of `-sim.seed`.

- **How it showed.** `TestRestartThatHasLostAnAdditionOutranksAMemberThatRemembersIt` failed under 5 of 30 seeds, and under
  3 at the release. Just after the second restart, every member halted for the one that remembered the addition.
- **Cause.** A member with the only copy of a command objects to another log only if no member can commit, or for a lost
  advance. It judged the first by heartbeats. But it asks a new leader for its log at once, and the reply could come before
  that leader's next heartbeat. Its objection then halted a store that had begun to serve. Under most seeds the heartbeat won.
- **Wrong guesses.** A snapshot after the addition, and a client's message that was still on its way. The scene was sound.
- **Fix.** If the sender's heartbeat does not yet show the log's last term, the member keeps its own log, does not object, and
  asks again. For a lost advance it still objects at once.
- **Cost.** The decision comes one request later, which is 200 ms. A lost command other than an advance no longer stops such a
  store by luck: the member sets its log aside, as it did whenever the heartbeat came first.
- **Test.** `TestNewLeadersLogThatOvertakesItsHeartbeatHaltsNoStore`, and the test above under seeds 3 and 4.
