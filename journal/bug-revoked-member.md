# A revoked member misled a starting process or a client

Date: 2027-01-05

- **How it showed.** In an independent check, a thief at a revoked member's address answered a starting server first,
  and said that the honest members were revoked. The server never served again. A member's key also worked from a
  server's address on the same host.
- **Cause.** A process believes the first member that answers, and a list of revoked keys never shrinks. Only members
  read `revoked.crt`. A member's certificate was accepted at any port of its host, for the sake of load balancers.
- **Fix.** Servers, clients and operators read `revoked.crt` as they start, and the manifests mount it in servers' pods.
  On a link, a member may answer with another address's certificate only at an address that is listed as a member's.
- **Cost.** After a revocation, the operator has more copies of the file to make.
- **What stays, for a client.** Without the file, take a client that hears only the thief, who says that the other
  members have been removed. In another run that is true, and the key is honest. The client sees the same in both, and
  must be served in the second. So no design can fix this, short of a fresh signature by the authority, whose key is
  kept offline.
- **What stays, for a process.** The same holds while it hears only the thief. Once it hears the honest members again, a
  majority of them could overrule the thief's list. That is not built: the thief may by then have given the process a
  false view and false members too.
- **Test.** `TestRevokedMemberCannotMisleadAServerThatStarts` and `TestRevokedMemberCannotAnswerAClient`, whose cases
  without the file are expected to fail, and `TestAMembersKeyIsOfNoUseAtAServersAddressOnTheSameHost`.
- **Attacked.** An independent check noted that a Go client made with `WithTLS` reads no `revoked.crt`. docs/security.md
  now says so.
