# A refused restore took effect after its members were paused

Date: 2027-01-09. Found by a second reading of [the last fix](restore-outlived-its-command.md), and by an independent
test of the operator's tools (DA3).

- **How it showed.** The new members were paused over the end of the wait, and the old cluster started. The command
  reported a refusal. In 8 of 18 tries the restore took effect, 1.9 s below the old cluster's timestamps at worst.
- **Cause.** The call's deadline and the end of the wait were both due, and either timer could fire first.
- **Fix.** After the wait, the member compares the deadline with its clock.
- **Cost.** None.
- **Also read.** A change of leader in the wait's last second costs only a retry. A large file is sent and staged after
  the wait, so a restore can take effect well after its command was last heard; the command warns of that.
- **Test.** `TestRestoreTakesNoEffectIfItsCallExpiredWhileTheMemberWasPaused`.
