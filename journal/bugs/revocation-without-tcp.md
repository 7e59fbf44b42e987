# A revoked client was served while no server reached the store by TCP

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Under TLS, TCP was blocked between all the servers and the store, while UDP passed.
  `tso cert revoke` succeeded, and the primaries went on serving a stock HTTPS caller that had the revoked key, for all
  the 40 s that were watched. The timestamps were in order. If only one server lost TCP, the caller was out within 2 s.
- **Cause.** The list of revoked keys travels on links, but renewals and grants are datagrams. A server that may have
  missed a revocation stopped forwarding after 8 s (`forwardLife`), but `Server.issue` had no such rule. Members go on
  granting to a server whose view is stuck for as long as no other server is ready, and the command waits for no server.
- **Fix.** `core/server/keys.go`, modelled in `spec/keys.pml`. Each grant names the entry that last changed the list. A
  majority has applied a revocation when the command succeeds, so every later round brings the news, and every request
  needs a round. A server whose view lacks that entry issues nothing once 8 s have passed since the last round that
  showed no lack. To count from the news instead would give a thief 8 s more after a long partition. Only the latest
  round counts, so a member that lies about the list stops a server only until its own key is revoked. The rule does not
  depend on the list's length. A certificate's tenants cannot be changed, only revoked, so nothing else needs the rule.
- **Cost.** A grant is 8 bytes longer. Servers that miss a revocation serve nobody until the list reaches them. A stuck
  view with no revocation in it stops nothing. Where TCP cannot connect, the list comes
  [through a tunnel](service-needed-tcp.md), and only the thief is stopped.
- **Tests.** `TestRevokedClientIsRefusedThoughNoServerReachesTheStoreByTCP`, in `./test`. In `./internal/core/server`:
  `TestPrimaryThatCannotGetTheRevokedKeysStopsUntilTheyCome`, `TestPrimaryThatHearsOfARevocationLateGetsNoGrace` and
  `TestFalseNewsOfARevocationEndsWithTheLiarsGrants`.
