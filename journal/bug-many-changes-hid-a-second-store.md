# Many changes of members hid that a store was a second one

Date: 2027-01-06. Found by the author of another fix.

- **How it showed.** It was a known limit of [a client's milestone](bug-client-follows-a-second-store.md), which names
  the last settled change of members that the client knows of. A second store that had had 13 changes more than the
  milestone counts would serve that client.
- **Cause.** A membership must fit a datagram, so it lists only the last change and twelve before it. A process took an
  older milestone on trust, since the client may have slept through that many changes of the real store.
- **Fix.** The catalog and every server's view keep the milestones that the membership no longer lists
  (`View.Unlisted`). Nothing is taken on trust.
- **Cost.** From the fourteenth change on, 9 bytes for each change, for good: in snapshots, in whole views, and in every
  delta that has a membership. A member that lags behind a change refuses such an old milestone until it has caught up.
- **Test.** `TestNoNumberOfChangesHidesThatAHistoryLacksAMilestone`.
  `TestClientThatSleptThroughMoreChangesThanAMembershipListsIsServed` guards the other side.
- **Still open.** Members and servers compare memberships, which they hear of in datagrams, and there the trust remains
  (`Membership.Includes`). A member of the real store that hears of such a second store sees what it would if it had
  been down through as many changes. Left to try: the process with the longer history checks the other's last settled
  change against its whole list, and says so in its answer.
  `TestSecondStoreWithManyChangesOfItsOwnDoesNotSupersedeTheRealOne` is expected to fail.
