# A client that kept to small datagrams was never acknowledged

Date: 2027-01-10. Found by the test of the client's changes, on real processes. It was never released.

- **How it showed.** A path dropped large datagrams, the store was 125 ms from the servers, and two of three servers died. A client of 20,000 tenants then
  waited 26 to 46 s, for as long as its load lasted. With large datagrams it waited 1 s.
- **Cause.** A server whose rounds are late acknowledges a datagram with two calls, which [opens the client's window](window-shut-by-slow-rounds.md). That
  takes three packets for two calls, and on a weak link the simulator showed a third more datagrams sent than received. So the least was raised to eight
  values. But a full datagram of 512 bytes holds three requests, or fewer with long addresses, and a server cannot tell it from one that is not full.
- **Fix.** The change is undone. `experiments/repeats/fewer-acknowledgements.patch` has it.
- **Cost.** [Its gain in the simulator](../decisions/clients-budget.md#the-tail-at-a-weak-server) is lost. To have it, a request must say that its client has a backlog.
- **Test.** `TestClientWithABacklogIsAcknowledgedWhileRoundsAreSlow`, which asks for two values again. The change had rewritten it to follow the threshold.
