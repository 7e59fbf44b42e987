# Members sent callers to servers that could not answer them

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** HTTP and gRPC callers waited up to 45 s while two servers were hidden from them. A member on the
  small side of a partition sent them to the server beside it for as long as the partition lasted.
- **Cause.** Each redirect was a guess, and a wrong one cost the caller a whole timeout.
- **Fix.** A member fetches the timestamps itself, and refuses if it cannot. It checks the caller's tenants and cluster
  first, takes a value only from its own cluster, and under TLS forwards nothing once it may have missed a revocation.
  - It forwards 3,000 requests a second at most, and redirects the rest. Half of its burst is kept for connections that
    have just arrived.
  - It redirects a connection that it has answered steadily for 10 s, since that caller has lost no time yet. It does so
    only in 2 s of every 15, so that one call cannot meet a guess on each of its caller's connections.
  - Over HTTP it also names a server in a header, for callers that keep no connection.
- **Cost.** A member answers 200 where it answered 307. The store carries some requests, with one more hop each. A
  caller with a hidden server may lose one timeout every 15 s. Over the budget, redirects are guesses as before.
- **Test.** `TestLatePlainCallersGetRoundHiddenMachines`,
  `TestAMemberOnTheSmallSideOfAPartitionSendsNoCallerToItsServer`, and those in `internal/api/forward_test.go`.
- **What no design can fix.** A caller with timeout T loses T at its server and T at each of f silent members before any
  live process hears of it, so (1 + f) T must be under 10 s:
  `TestCallerThatSpendsItsTimeoutsOnSilentMachinesIsServedInTime`. An independent check also saw 12 s after a blackout,
  with T = 3 s and f = 2. The caller's old stream to each live member seems to have failed once, and it went round to
  the silent ones again. A restarted machine can only reset an old connection, so the guide says to ask it again first.
  `TestCallerWithStreamsFromBeforeABlackoutIsServedInTime` acts that out.
- **Attacked.** An independent check found that a member that [cannot reach its own
  address](member-without-its-own-address.md) served nobody, which is mended. Under TLS, members refused a viewer
  and a caller without a certificate, and each answered rightly at once after each of 15 creates and deletes. Reading
  found no way to an old value, or round a tenant's scope or limit. A gap in the tests: `cluster.Network` takes a
  member's own client for an outside one, so cutting the member off does not cut that client off.

This supersedes the choice of [a redirect's server](../decisions/any-server.md), which now applies only when a member redirects.
