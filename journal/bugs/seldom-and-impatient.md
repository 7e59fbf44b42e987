# A caller that seldom asked needed four calls to have a slow primary replaced

Date: 2027-01-09. Found in the simulator (P31), and shown on real processes by an independent test (RC9).

- **How it showed.** A caller with a deadline of 250 ms asked every 6 s, and its primary was 200 ms away. It was first
  served after 18.8 s.
- **Cause.** There were three. The client needed two slow answers, 2 s apart, to call itself impatient. A standby claims
  only for a client that has heard it in the last 5 s. And the standby held nothing against the primary while its own
  forwarder, slowed by that primary, had yet to send the request.
- **Fix.** One slow answer is enough once 2 s have passed with no quick one. The client repeats its word as soon as the
  standby acknowledges it. The standby counts the wait from the request's arrival. The same run is now served at its
  second call, after 6.4 s.
- **A wrong first try.** An answer in or after an overload must not count by itself. When it did, the claims that
  followed brought [the surge at 60%](overload-at-half-load.md) back under five seeds of five.
- **Cost.** After one slow answer that a caller gave up on, the tenant's next call sends a standby up to two datagrams.
- **Tests.** `TestImpatientCallerThatSeldomAsksIsServedThoughThePrimaryIsSlow`. `TestOneSlowAnswerLongAgoMovesNoGroup`
  holds the other side.
