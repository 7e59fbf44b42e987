# A restore let the balancer undo a split

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A tenant was split off before a backup. After the restore, the balancer merged its group back.
  Order was kept.
- **Cause.** The balancer spares a group that was split off, and the backup did not say which those were.
- **Fix.** It does now.
- **Cost.** One more field in the backup's format.
- **Test.** `TestARestoreRemembersThatAGroupWasSplitOff`.
