# A zone that was moved by copying could not stand in for one that failed

Date: 2027-01-09. Found by an independent test of the fixes to the store (EC1), and again by the check of clients'
records (RE2). **It is a limit:** the guard stays.

- **How it showed.** Two of six members were stopped and copied while the store ran. Two others died, and the moved ones
  started. Nobody was served. Release 0.2.0, which cannot tell copies, serves in 3.6 s.
- **Cause.** The store had committed entries after the copies were made, so [no mark vouches for
  them](marks-beside-a-later-log.md), and marks vouch for no original.
- **Not taken.** To take most servers' word for the two members that never stopped. Those may all have been cut off
  while the other four confirmed an advance, and the copies may be old.
- **Nor the word of all of them.** The two members may have been cut off with every server, while the rest started another and
  confirmed an advance. A scheduler starts such a server by itself. If that side is then lost, and two of its members start on old
  copies, every process that is up has heard and saved just what it would have after a plain move. So any rule that serves the
  one sends a tenant back in the other. `spec/check copies no_original` finds that, and
  `TestCopiesUndoNoAdvanceBesideTwoMembersThatWereCutOffWithEveryServer` acts it out. The rule would also not serve once a zone's
  servers are lost with its members.
- **Nor a mark of a clean stop in the copy.** The originals may have started again afterwards, and restarted the store without the
  two that were cut off.
- **Cost.** None, since no fix is in this build.
- **Tests.** `TestMovedMembersCompleteAMajorityBesideTwoThatNeverStopped` is expected to fail.
  `TestOperatorCanVouchForMovedMembersBesideTwoThatNeverStopped` shows the remedy.

A second test found the same wait where the two members are moved during an upgrade from 0.2.0 (FA2). That case was served
at 2732d27b. It probably comes of telling 0.2.0's copies from originals, which stays, since it stops a step back.
