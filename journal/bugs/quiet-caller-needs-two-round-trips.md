# A quiet caller needs two round trips

Date: 2027-01-09. Found by an independent test of the clients (DB5).
Seen again by a check of a record against every promise (RE15). Fixed on 2027-01-10.

- **How it showed.** Round trips took 50 ms, deadlines were 90 ms, and callers did not retry. Under TLS, with a call
  every 8 s, 1 of 7 was served. Without UDP, with a limited tenant's call every 6 s, 1 of 10 was.
- **Cause.** A revocation check lapses after 7 s, and only a reply brings the next. And a relayed request to a server
  that has been silent for 5 s always [proves its path](no-time-to-prove-a-path.md) first.
- **Fix.** A call that begins when the last check is over 5 s old has two members asked beside its request
  (`net/clientconn/ahead.go`). And a relayed call's first try is spared the proof if its caller has no time for it.
- **Not chosen.** To start the usual checks at the call: in an outage they go on to handshakes after a second, in every client.
- **Cost.** In an outage, a client with calls sends two more questions in 5 s. A hurried call can pay for one lost reply.
  A call that needs a new connection, as after a minute of rest without UDP, still takes that handshake's round trips.
- **Tests.** `TestQuietCallersCheckGoesBesideItsRequest`,
  `TestQuietCallWithoutUDPProvesNoPathIfItsCallerCannotWaitTwoRoundTrips`.
