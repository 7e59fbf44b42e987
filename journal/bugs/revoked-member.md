# A revoked member misled a starting process or a client

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, a thief at a revoked member's address answered a starting server first,
  and said that the honest members were revoked. The server never served again. A member's key also worked from a
  server's address on the same host.
- **Cause.** A process believes the first member that answers, and a list of revoked keys never shrinks. Only members
  read `revoked.crt`. A member's certificate was accepted at any port of its host, for the sake of load balancers.
- **The first fix.** Servers, clients and operators read `revoked.crt` as they start, and the manifests mount it in
  servers' pods. On a link, a member may answer with another address's certificate only at an address that is listed as
  a member's.
- **The fix without the file, for a process.** A store has at least two members, and a thief with one key cannot show a
  second member's certificate. So each member also names the members, and a starting process dials them. It believes
  nobody until a group is credible: none of them lists another, and they are a majority by the word of two of them. One
  of the two is honest, so the group is a true majority, and holds a member that knows of the revocation. A group that
  lacks most of the process's own addresses waits 2 s for them, and must have more of them than its accusers.
- **A bug in that fix.** In a rollout behind stale DNS, a starting member could find only one other, and waited:
  `TestRollingRestartOfTheStoreWithNewIPsCausesNoFailover`. So members also say at which IPs they reach each other.
- **For a client.** It takes no value from a member, since an honest one gives it none. On streams a value then needs a
  server's certificate, which the thief lacks. A datagram proves less: whoever issues a ticket knows the key of the
  servers' replies. So there the client needs two members to vouch, in the last 7 s, that the ticket's list of revoked
  keys is the present one. Each does so under a *voucher*, a ticket from a secret that comes from its own private key.
  A voucher outlasts restarts and revocations, so neither brings more handshakes than before.
- **Not chosen.** Members could sign each answer, which needs no second handshake. But after a blackout they could not
  tell a client's question from a stranger's, so anyone could make them sign.
- **Cost, for a process.** Under TLS a starting member needs its own links to a majority, where one link and a detour
  would do before. A process with most of its addresses out of date starts 2 s later. A thief at the last good address
  of such a process can hold it up for as long as it stays there. What members share has a new field.
- **Cost, for a client that uses datagrams.** It needs two handshakes to start: the last of 1,500 new clients, on three
  cores shared with the cluster, waited 3.0 and 3.4 s, against 1.9 and 2.0 s. Their longest waits at a paused leader and
  at a revocation stayed under 0.1 s, and after a blackout were the same as before. If it reaches only one member, it
  waits some seconds and then turns to streams. In its first minute of use it fetches a third voucher from four members,
  and a fourth from six. Until then the loss of a member can cost it 1 s and a handshake. Each check is three datagrams,
  where it was one. A ticket has new fields.
- **What stays, and cannot be fixed.** Two members' keys, or the authority's, can pose as a whole store. Whoever hears
  nothing else cannot tell that from a store whose members were replaced. Having operators sign each change of members
  would raise the number of keys to a majority, and no design can raise it further.
- **Fixed later.** The thief could still [stop a client, or lie to an operator](revoked-member-stops-client.md).
- **Test.** For processes, `TestRevokedMemberCannotMisleadAServerThatStarts`,
  `TestStartingProcessBelievesOnlyAMajority` and `TestAMembersKeyIsOfNoUseAtAServersAddressOnTheSameHost`. For clients,
  `TestRevokedMemberCannotAnswerAClient`, `TestRevokedMemberThatHidesTheOthersCannotAnswerARunningClient`,
  `TestClientsFindTwoMembersToVouchWithinTenSeconds` and `TestClientThatReachesOneMemberIsServed`. `spec/revoked.pml`
  models both rules. `TestTwoRevokedMembersCannotMisleadAServerThatStarts` is expected to fail.
- **Attacked.** An independent check noted that a Go client made with `WithTLS` reads no `revoked.crt`. docs/security.md
  now says so. A second found that the argument that no fix exists needed a store of one member, and made the rest.

**Later, 2027-01-09.** A client now [needs two members](one-members-word.md), so the test of one that reaches only one
is gone.
