# The first rule for confirming commands hung, and once lied

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** An independent check of the first version of [that rule](old-disk-lost-entries.md) found four
  faults. With one slow disk of three, no command was ever confirmed. Nor was one after the removal of one of two dead
  members. `tso rebalance` reported success on too few disks. And a store that confirmed nothing passed the simulator.
- **Cause.** Each repeat waited for its own new entry. Nothing counted as safe while a change was unsettled. A round
  with nothing to do bypassed the log. The simulator took an unconfirmed command for done.
- **Fix.** A repeat waits for the first entry. An unsettled change needs enough for one member more. An empty round
  waits like any command. Every seeded run ends with a command that must be confirmed.
- **Cost.** None.
- **Test.** `TestCommandIsConfirmedThoughOneDiskIsSlow`, `TestRemovingOneOfTwoDeadMembersStopsNoConfirmation`,
  `TestRebalanceWithNothingToDoIsNotConfirmedOnTooFewDisks`, and a planted bug.
- **Attacked.** An independent check found no false confirmation. But the simulator still took an unconfirmed command
  for done in any store, so one that confirmed only with every member passed the seeded runs. Now only an odd store with
  a fault may leave a command unconfirmed, and a planted bug shows it.
