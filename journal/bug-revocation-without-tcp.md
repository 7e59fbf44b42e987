# A revoked client is served while no server reaches the store by TCP

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it showed.** Under TLS, TCP was blocked between all the servers and the store, while UDP passed.
  `tso cert revoke` succeeded, and the primaries went on serving a stock HTTPS caller that had the revoked key, for all
  the 40 s that were watched. The timestamps were in order. If only one server lost TCP, the caller was out within 2 s.
- **Cause,** from reading the code. The list of revoked keys travels only by TCP, but renewals and grants are datagrams.
  A server that may have missed a revocation stops forwarding after 8 s (`forwardLife`), but `Server.issue` has no such
  rule. Members go on granting to a server whose view is stuck for as long as no other server is ready, and the command
  waits for no server.
- **To avoid it.** Let TCP through between the servers and the store. After a revocation, check that `tso_revoked_keys`
  has risen at every server, and stop any at which it has not.
- **Left to try.** Put the revision of the revoked keys in each grant, and have a server whose view has lacked it for
  8 s issue nothing. Blocked TCP would then stop service only if a revocation is really missed. Or send the keys in
  datagrams, which would stop only the thief.
- **Test.** `TestRevokedClientIsRefusedThoughNoServerReachesTheStoreByTCP`, in `./test`, fails. It is slow, so it runs
  only with `-knownbugs`. Its thief never stops asking: one that first paused for 10 s got only errors.
