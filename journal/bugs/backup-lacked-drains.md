# A restore undid drains, and moved pinned groups

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** After a restore at the same addresses, a drained server led groups again. One was a pinned group
  that had been handed to another server, and the balancer would never have moved it back.
- **Cause.** A backup held no servers, and a restore dealt the groups out in turn.
- **Fix.** A backup lists the servers and their drains. It holds the members of each group that the balancer leaves
  alone: the pinned ones, or all while it is paused. A restore puts such a group back if its primary has registered.
  A drained address with no server gets the record of a stopped one, so that it is drained when it returns.
- **Cost.** New fields in the backup. After a restore at other addresses, `tso status` lists the old drained servers
  until `tso server remove`.
- **Test.** `TestARestoreKeepsDrainsAndThePlacesOfPinnedGroups`,
  `TestARestoreThatDrainsEveryServerStillGivesEachGroupAPrimary`.
