# A revoked server still answered clients

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, a thief kept a server's address. 20 s after the revocation it gave
  timestamp 1, by datagram and on a stream. On a stream it did so even after its certificate had expired.
- **Cause.** Clients never learned what was revoked. A run in which a thief hides the store looks the same as one with
  no revocation, so only a client that refuses without recent word from the store can be safe.
- **Fix.** Under TLS a call returns a server's reply only if a member has passed it in a revocation check that was sent
  in the last 7 s. A member passes checks only for 2.5 s after the leader has confirmed its catalog, so one that is cut
  off cannot. A stream ends when its server's certificate is revoked or expires. A server that has been cut off from the
  store for 8 s takes no forwarded value, since its callers would believe its own certificate.
- **Why after the reply.** The call waits once the client's core has finished it, and only replies bring checks about.
  So an outage brings no checks, the core sees no false losses, and a recovery costs one datagram for each client. A
  client on streams checks on the stream that it has to a member. A list in the ticket alone would not reach a client
  that talks only to the thief.
- **A thief that gives no value.** The first form of the fix checked only values. A thief could then say for good that a
  tenant was over its limit. So other replies bring a check too, at most once a second, unless they say that the server
  has no lease. `TestRevokedServerCannotPutAClientOffForGood` shows it.
- **Cost.** A client that hears no current member for 7 s returns nothing, even if its server is honest. A busy client
  sends a member a datagram every 2 s: 4,000 a second for 8,000 clients. A client that was idle for 7 s waits one more
  round trip, and 50 ms or more for each silent member that it tries (1 s on streams). A busy client on streams keeps
  one to a member. Each member asks the leader for a read index twice a second. The ticket, the stream's messages and
  the encrypted datagrams have new fields.
- **After every member has restarted,** none knows the tickets' secret, so at first every call waited for a handshake.
  In `experiments/strain` (`TLS=1`, `store`, 1,500 a second, four shared cores) calls were owed 8.7 and 11.8 s, against
  4.1 and 6.4 s without checks. Now the member that made a secret can work its store's half out again, from its private
  key and the revoked keys, and answers checks with that. Waiting calls are no longer woken at each try. Calls were then
  owed 7.4 and 8.1 s, against 7.4 s. The machine was busy and the runs few, so a smaller cost would not have shown. If
  that member stays away or has a new key, clients wait for their handshakes.
  `TestRestartedMemberPassesItsOldTicketsOnlyIfNoProcessWasRevokedSince` shows the rule.
- **What stays.** Stock HTTP, gRPC and PD clients ask no member, so nothing that the oracle does can tell them. For a
  member's key, see [the next bug](revoked-member.md).
- **Test.** `TestRevokedServerCannotAnswerAClientAtItsAddress`,
  `TestThiefThatHidesTheStoreCannotAnswerAClientForOverTenSeconds`, `TestServerThatIsCutOffPassesOnNoValueOfAThief` and
  `TestStreamToAThiefEndsWhenItsCertificateExpires`. `TestIdleClientsAreServedWithinTenSecondsThoughTheirChecksAreOld`
  holds the fix to the 10 s.
- **Attacked.** An independent check found no way for a revoked server's key to pass a check. It found that [a member's
  old key yielded later secrets](member-seed.md), and that [a call could wait for members that had
  gone](check-for-gone-members.md). It ran busy, idle and impatient clients, by datagram and on streams, against six
  members. The faults were UDP blocked to members, two members silent or cut off, a revocation during those, 20% loss,
  and a restart of a bare majority. The longest wait was 5.5 s.
