# A running client followed a server to a second store

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Every member was replaced. The first four then came back from snapshots, with a server that an
  agent had used. After the real store had been silent for 6 s, the agent served timestamps from an hour back, and went
  on after the silence.
- **Cause.** A client whose store is silent asks the servers that it knows, and orders what they say by position. A
  second store has restarted, so its position is the later one. Nothing in a request or a reply told the two apart.
- **Fix.** A member's list of members names the last settled change, as a *milestone*. The client keeps the highest, and
  sends it with every request. A process whose history lacks it (`Membership.Passed`) gives no values, routes or members
  of its own. A forwarder sends the client's milestone, or its own if that is later.
- **Why it strands nobody of the real store.** No restart loses a settled change. A server that lags still forwards, and
  calls with different milestones share no request. No milestone is taken from a server's list. The tag in replies only
  prompts a question, so its wrap does no harm. The tag alone would not have done: it shows unsettled changes too, and
  two stores may have had equally many.
- **Cost.** A new field in requests, which a datagram carries in what was padding. While a change is unsettled, a busy
  client asks a member every 2 s. A client that has followed a second store through a settled change of that store's own
  never returns to the real one, and must be restarted, as that store's servers must.
- **Test.** `TestRunningClientDoesNotFollowAServerToASecondStore`, which failed before;
  `TestServerThatMissedAChangeOfMembersStillForwardsForAClientThatKnowsIt`, `TestBusyClientLearnsThatAChangeHasSettled`,
  `TestClientTakesNoMilestoneFromAServer` and `TestOnlyAHistoryWithASettledChangeHasPassedItsMilestone`.
- **Attacked.** An independent tester found that [a client which heard no real member](client-missed-a-change.md)
  still went over. That entry also has the limits of both fixes.
