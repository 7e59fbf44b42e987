# A quiet server's repeated requests excused its bad link

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** `TestServersThatAreAllLossyButOneAreReplacedInTime` failed under 9 of 400 values of `-sim.seed`, and
  under 14 of 100 once every request was confirmed and stores had four members.
- **Cause.** While several servers are in trouble, the store spares one that serves more than any healthy server does,
  since load may be the cause. Only 100 requests a second counted as harmless in any case. But a lossy link makes clients
  repeat their requests, and ask through both standbys, so 33 calls a second arrived as 105 to 184 requests.
- **Fix.** Three times the quiet rate is harmless (`harmlessRate` in `core/store/health.go`). The scenario then failed
  under 1 seed of 400, which is not traced. A busier server with a bad link is still left to the balancer.
- **Cost.** A server that 300 requests a second really overwhelm can be replaced.
- **Test.** `TestRepeatedRequestsOfAQuietServerDoNotExcuseItsBadLink`.
