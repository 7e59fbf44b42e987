# Acknowledgements filled a link that clients were trying to relieve

Date: 2027-01-10. Found by the scoreboard's new benchmark `stolen-cpu`.

- **How it showed.** A simulated server whose link had lost half of its speed sent a third more datagrams than it got, and its
  queue stayed full.
- **Cause.** Behind a queue, clients put two or three calls in a datagram. The server's rounds are late then too, and it took any
  datagram with two calls for [a backlog](window-shut-by-slow-rounds.md), which gets the reply *parked* before its values. So two calls
  took three packets, where they would have taken four unbatched, and should take two.
- **Fix.** A backlog is eight values in one datagram. This helps clients of 0.4.0 too.
- **Gain.** See [the clients' budget](../decisions/clients-budget.md#the-tail-at-a-weak-server).
- **Cost.** While the store is slow, a client with two to seven calls in each datagram may wait for its window, for up to a round trip.
- **Test.** `TestFewCallsInADatagramGetOneReplyThoughRoundsAreSlow`.
