# Hidden forwarders claimed a very busy tenant's group from the one healthy primary

Date: 2027-01-06. Found by [the outside check](../decisions/outside-check.md), in the episode `successors` with four members.

- **How it showed.** Eight servers of nine were cut off from the clients and from all other servers, but not from the
  store's members. Each of them that led group 1 was paused. The ninth was healthy, and claimed the group, but the
  hidden servers took it back within about a second, four to seven times in a run. In one run, callers that asked
  through members missed several of those brief turns, and waited 12.5 s. No answer was wrong.
- **Cause.** The tenant was very busy, so its primary named a forwarder to each client, which then asks there for 5 to
  10 s. A member forwards its callers' requests through a Go client of its own, which took that advice too. Members
  reached the hidden servers, so those held requests that they could not pass on to the primary. A server claims a group
  for such a request, because it assumes that the client has tried the primary in vain. This client had not.

  Copies to standbys were suspected first. But without a very busy tenant the simulator showed no such claim in 48 runs,
  and on real processes each of 13 claims that were traced began with a request in forward mode.
- **Fix.** A member's client ignores the advice, and asks the primary itself (`client.Config.IgnoresForwarders`), as a
  server's does already. It still turns to standbys and to other servers if the primary does not answer. No rule of
  claims has changed, and no format.
- **Cost.** A very busy tenant's primary has one more direct client for each member. Each combines its own callers'
  requests, and those take one hop less.
- **Result.** In 16 seeds of the simulator the healthy server lost the group 9 to 14 times in 30 s, and now never. On
  real processes it was claimed from 7 and 6 times in two runs, and now once in seven runs (seeds 4 to 10). Their
  longest waits were 3.2 to 4.4 s. That claim was for a request that an ordinary client had sent before the cut.
- **The rest (P55), fixed on 2027-01-10.** Any other Go client or agent that reached a hidden forwarder still brought such
  claims. We had thought that this needed a new flag, but *held up* will do: a client leaves its forwarder for the
  primary within a second, and sets that flag only later. So a server claims for a Go client's request to forward only if it
  is held up. A client that reaches only a server outside the group was served as soon as before, in 60 simulated runs with
  deadlines from 0.1 to 10 s. Clients of 0.3.0 and earlier keep the old rule, since the oldest lack the flag.
- **Tests.** `TestRequestsThatMembersForwardTakeNoGroupFromTheOneHealthyPrimary`, in the simulator, and
  `TestAMemberAsksAVeryBusyTenantsPrimaryItself`, in `internal/node/agent`. The rest has
  `TestHiddenForwarderTakesNoGroupFromTheOneHealthyPrimary`, in the simulator.
