# A large fleet rested in step after a command

Date: 2027-01-10. Found by `TestCallersOfALargeFleetsLostZoneAreServedWithinHalfASecond` under seed 4. It came with 256657a1f, and was never released.

- **How it showed.** A caller of a lost zone waited 913 ms. Four servers failed over after 180 ms, and the other 110 only after 316.
- **Wrong guess.** That the client was at fault, and the test should go on calling. A burst of calls failed under 3 seeds of 14, and at
  159d6021 under none of 34, which showed that something else had changed.
- **Cause.** A server whose mark had overtaken its view roused itself. After an init that was 150 servers of 340, which all came
  to rest exactly a second later. Members see a silent zone by its overdue servers, and for most of each rest hardly any was due.
- **Fix.** It rouses itself only when the request to save is repeated, and a roused server's time awake is drawn at random.
  The first alone left 3 seeds of 14, in which many servers had dropped a delta that came out of order, and did need a round.
- **Cost.** Such a command takes 50 ms longer in a large fleet at rest.
- **Test.** `TestLargeFleetDoesNotRestInStepAfterAnInit`. Without the fix 162 to 188 servers renew within 50 ms, where an even share is 51. Its
  first limit was 136, which one seed of 28 passed by two, since the start leaves some in step too. It is now three even shares.
- **Lead.** The client did make 316 ms into 913. With 60 dead primaries in its line for tokens, and no new call whose reply could tell of the
  failover, every retry went to a dead server, and no standby or member was asked for 0.6 s.
