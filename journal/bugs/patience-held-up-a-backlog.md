# A few milliseconds of patience held up a backlog for seconds

Date: 2027-01-08. Found by a sweep of the simulator: seed 251682249204021, at 0d375532.

- **How it showed.** After an outage, a client had a backlog of large calls, and could reach only a standby. It got one
  answer a second, though each took under 60 ms. Seed 251682249201541 waited 8.7 s in the same way.
- **Cause.** Each answer takes a tenant back to its primary alone, for as long as the client is
  [patient](../decisions/patience.md). That was 20 ms, but the tenant next looked at the hidden primary's timeout. By then
  the standby's answer was too old to let several requests follow it, and the other standby had the turn. Patience came
  after 0.1.0.
- **Fix.** If the primary is bypassed, the calls that did not fit a copy follow it as soon as it is answered. See `serve`
  in `core/client/datagram.go`.
- **A wider rule** did the same for calls that began after the copy had left. It also acts in an overload, and failed
  `TestOverloadOfManyQuietClientsEndsWithItsCause` under one seed of twelve: 455 to 2,574 calls met a full queue, where
  about 1,790 may. Without it, 438 to 1,685 did. The means are alike, so that may be chance, but no seed needed the rule.
- **Test.** `TestBacklogIsNotHeldBackFromTheStandbyThatServesItByABriefPatience`, in which 874 of 1,000 calls were late.
  It holds the client's tokens at zero. In our attempts at a scenario of the simulator, the client earned some, and
  recovered by itself.
