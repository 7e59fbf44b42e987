# An idle client was stranded when every process was replaced

Date: 2027-01-06

- **How it showed.** It was a known issue, which the review confirmed. A Go client was idle while every member and server moved to a new address, and
  was never served again.
- **Cause.** Only replies told a client of new members, and an idle client asks for none. And once it had learned new
  members it forgot the addresses that it was given, though those may be names that follow the store.
- **Fix.** An idle client polls one member every 2 to 3 s. After a miss it asks a server too, and each further miss
  doubles the wait, up to 32 s. A client whose members are silent also asks its configured addresses. It takes their
  answer only if that has its own cluster's ID, and a later list of members than its own (`core/client/locate.go`).
- **Cost.** One datagram for each idle client every 2 to 3 s: 3,600 a second for 8,000 of them. An idle client of
  streams keeps one open. Under TLS an idle client now keeps its ticket up to date, so at a revocation it makes a
  handshake, as a busy one does.
- **What no design can fix.** Take a client that hears nothing while every process that it knows leaves its address. All
  that it can send goes to addresses where nothing of the cluster listens. Nor can the cluster call it: a client listens
  on no known port, and may have started long ago behind any NAT. The store could wait for its clients before it removes
  a member, but it cannot tell one that is cut off from one that has gone, and would wait for ever.
- **TiKV's client** is in the same place. It polls every 3 s, and replacing four members back to back took 8 s, so it is
  stranded only if it is cut off, as in its test. It replaces its configured addresses by the first list that it gets,
  and asks only those on the list. To list the servers too would only move the limit, and would cost it 1 s at each
  silent one whenever it looks for a member.
- **Test.** `TestIdleClientOutlivesEveryMemberAndServerThatItKnew`, which failed before;
  `TestClientThatWasCutOffReturnsToItsConfiguredAddressesForItsOwnStoreOnly`, and
  `TestIdleClientSendsLittleAndLessInAnOutage`. Older tests that need a client which has missed everything now turn the
  poll off, with `dial.Dormant`. `TestCutOffClientOutlivesEveryMemberAndServerThatItKnew` and
  `TestClientOutlivesEveryMemberThatItKnew` are expected to fail.
