# Restarting a member while disks are full stops all service (open)

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two or four disks of four were full, and tenants were served. One member was killed and started.
  About 2 s later every caller stopped, and so did `tso backup`.
- **Cause.** The new process cannot join, so the members begin a restart and stop granting. No majority can save the new
  term, so the restart never ends.
- **Left to try.** Begin no restart while a proven majority still grants, and too few disks can save.
- **Test.** `TestStartingAMemberWhileNoDiskSavesStopsNoService` is expected to fail.
