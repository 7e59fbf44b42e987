# A large call proved a stream, and was then repeated in a datagram

Date: 2027-01-09. Found by an independent test of the client.

- **How it showed.** Datagrams to a client were dropped, and its limited tenant's large call still
  [waited 24 to 29 s](large-call-paid-twice.md), unless an earlier call had found the stream.
- **Cause.** A stream is found only after timeouts, and a call that had timed out went both ways. So the stream's
  refusal counted as proof, the repeat's datagram was served, and its reply was lost.
- **Fix.** Such a call also keeps to its stream if the server has answered within the last timeout.
- **Cost.** If the stream dies just then, the call returns to datagrams one timeout later.
- **Test.** `TestLargeCallIsRepeatedOnlyOnTheStreamThatItHasProved`.
