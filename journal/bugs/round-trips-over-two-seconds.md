# A client whose round trips all take over 2 s is never served

Date: 2027-01-09. Found by an independent test of the cluster under faults.

- **How it showed.** On such a path every call of a Go client timed out.
- **Cause.** The client gives up a request after `ReplyLife`, and uses a later reply only to measure the path.
- **Open,** as P330. No fix has been tried. That life could follow the measured round trip, but the rules for overload
  use it too.
- **Test.** `TestClientIsServedThoughEachRoundTripTakesOverTwoSeconds`, which is expected to fail.
