# With aliases and one member down, the only cluster was "another cluster"

Date: 2027-01-09. Found by an independent test of the clients (CL7).

- **How it showed.** A new Go client with DNS names for the members, and deadlines of 40 ms, was never served. Its error
  was `ErrWrongCluster`. A new agent gave `wrong_cluster`, which is not retryable, for its first second.
- **Cause.** The client dropped its questions whenever no call waited, so the chooser's wait never added up. And it
  reported a choice that was merely unfinished as a wrong cluster.
- **Fix.** The questions go on for 5 s after the last call. No cluster is called wrong until every address has had its
  time to answer.
- **Cost.** A client that has not chosen sends for 5 s longer. One with a wrong list gets plain timeouts for its first 2
  s.
- **Tests.** `TestClientWithAliasesChoosesItsClusterThoughItsCallsAreBrief`.
  `TestClientThatCannotChooseStopsAskingSoonAfterItsLastCall` bounds the cost.
- **A lead that was not taken.** The chooser's answers never lapse. So a client that has heard one cluster at an address,
  which then falls silent, may not choose another that a new client would. But it cannot tell a replaced cluster from
  one that is only down, and a lapse would hand it to a stranger in an outage. That would trade a refusal for a wrong
  answer. `TestOutageDoesNotHandTheChoiceToAStranger` keeps it so.
