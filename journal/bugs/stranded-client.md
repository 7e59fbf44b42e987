# An idle client was stranded when every process was replaced

Date: 2027-01-06. Found by the review of e69f4ed.

- **How it showed.** It was a known issue, which the review confirmed. A Go client was idle while every member and
  server moved to a new address, and was never served again.
- **Cause.** Only replies told a client of new members, and an idle client asks for none.
- **Fix.** An idle client polls one member every 2 to 3 s, and the others after a miss (`core/client/locate.go`).
- **Bugs in the first fix,** which an independent tester found. A client whose members were silent also asked the
  addresses that it was given, and took a later list from there. But a second store from old disks has restarted, so its
  list is always later: an agent went over to one, and gave timestamps from an hour back. That part is gone, and a poll
  asks no server either. Polls also named the last call's tenant, though it was forbidden, and slowed to one in 32 s in
  an outage. Either stranded the client again.
- **Cost.** One datagram for each idle client every 2 to 3 s: 3,000 a second for 8,000 of them, and one to each member
  in an outage. An idle client of streams keeps one open. Under TLS an idle client now keeps its ticket up to date, so
  at a revocation it makes a handshake, as a busy one does.
- **What no design can fix.** Take a client that hears nothing while every process that it knows leaves its address. All
  that it can send goes to addresses where nothing of the cluster listens. Nor can the cluster call it: a client listens
  on no known port, and may have started long ago behind any NAT. The store could wait for its clients before it removes
  a member, but it cannot tell one that is cut off from one that has gone, and would wait for ever.
- **TiKV's client** is in the same place. It polls every 3 s, and replacing four members back to back took 8 s, so it is
  stranded only if it is cut off, as in its test. It replaces its configured addresses by the first list that it gets,
  and asks only those on the list. To list the servers too would only move the limit, and would cost it 1 s at each
  silent one whenever it looks for a member.
- **Test.** `TestIdleClientOutlivesEveryMemberAndServerThatItKnew`, which failed before;
  `TestClientNeverReturnsToAFormerMember`, `TestIdleClientFollowsAChangeSoonAfterALongOutage`,
  `TestIdleClientFollowsTheMembersThoughItsLastCallWasForbidden` and `TestIdleClientSendsLittle`. Older tests that need
  a client which has missed everything now turn the poll off, with `dial.Dormant`.
  `TestCutOffClientOutlivesEveryMemberAndServerThatItKnew` and `TestClientOutlivesEveryMemberThatItKnew` are expected to
  fail.
