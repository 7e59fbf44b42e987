# A revoked key could go on suggesting IPs to a client

Date: 2027-01-09. Found by reading. It was not shown on real processes.

- **How it showed.** After a revocation, a client that had renewed its ticket still opened replies under the old one,
  until the next renewal. It returned no value from them. But it takes a suggested IP without a revocation check, since
  it may need that IP to reach a member. So a thief that had once been asked for an IP could displace true suggestions,
  and lead the client's datagrams astray whenever a process with a DNS name was silent.
- **Cause.** The old ticket is kept for replies that are on their way, whoever knows it. Streams were not affected: one
  to a revoked server is closed before its reply is read.
- **Fix.** A ticket that lists a further revoked key discards the one before it.
- **Cost.** Replies that are on their way at that renewal are lost, and their requests are repeated after a timeout.
  Their values were refused before too.
- **Test.** `TestRenewalEndsRepliesUnderTheOldTicketOnlyIfARevokedKeyKnowsIt`.
