# A quiet caller needs two round trips

Date: 2027-01-09. Found by an independent test of the clients (DB5). **Open.**

- **How it showed.** Round trips took 50 ms, deadlines were 90 ms, and callers did not retry. Under TLS, with a call
  every 8 s, 1 of 7 was served. Without UDP, with a limited tenant's call every 6 s, 1 of 10 was.
- **Cause.** A revocation check lapses after 7 s, and only a reply brings the next. And a relayed request to a server
  that has been silent for 5 s always [proves its path](no-time-to-prove-a-path.md) first.
- **What is left to try.** Send the check beside the request, which would add a crowd's checks to every outage. Spare a
  hurried relayed call the proof, which would let it [pay for lost replies](limit-paid-for-lost-replies.md) again.
  Neither has been tried.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestQuietCallWithoutUDPProvesNoPathIfItsCallerCannotWaitTwoRoundTrips` is expected to fail. No test shows
  the check's round trip.
