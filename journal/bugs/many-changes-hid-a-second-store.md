# Many changes of members hid that a store was a second one

Date: 2027-01-06. Found by the author of another fix.

- **How it showed.** A second store lacks a change of members that has settled in the real one. But once it had had 13
  later changes of its own, it served [the real store's clients](client-follows-a-second-store.md), and the real
  store's members and servers went over to it.
- **Cause.** To fit a datagram, a membership listed only the last change and twelve before it. Any older change was
  taken on trust, since the process that named it might have slept through that many.
- **Fix.** A membership lists every change, and nothing is taken on trust. It never had to fit a datagram: a message
  that is too large for one already goes by TCP.
- **What came first.** An earlier fix kept the older changes in a list of their own, in the catalog. That protected
  clients. Members and servers compare memberships alone, so it did not protect them. That list is gone.
- **Cost.** About 15 bytes for each change, for good, wherever a membership is saved or sent. After some 70 changes,
  processes that have missed a change hear of it by TCP, and not in a datagram. A server's message has a limit on its
  size, so a store's members can now change only 1,500 times (`ids.MaxChanges`). A replacement at the same address is no
  change.
- **Test.** `TestSecondStoreWithManyChangesOfItsOwnDoesNotSupersedeTheRealOne`, which was expected to fail, and
  `TestNoNumberOfChangesHidesThatAHistoryLacksAMilestone`. The other side is guarded by
  `TestClientThatSleptThroughMoreChangesThanAMembershipListsIsServed`,
  `TestMembersChangeNoMoreOftenThanAMembershipCanList` and `TestLongestMembershipFitsAServersMessage`.
