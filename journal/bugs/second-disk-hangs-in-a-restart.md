# A second disk that hangs during a restart stops all service

Date: 2027-01-06. Found by a review of [an earlier fix](disk-filled-in-a-restart.md). **Open.**

- **How it shows.** One disk of four is full or hung, and another member starts. The other two cannot commit its start,
  so the store restarts, once three disks have passed a test. One of those three then hangs. In the simulator nobody was
  served in the minute that was watched, whichever disk it was. Had it hung before its test, the restart would have been
  put off, and service would have gone on.
- **Cause.** A member that has entered the restart's era grants no lease of the old one, since the others count on that
  when they revoke every server. And the new era opens only once a majority has saved it. A test of a disk
  [keeps room](disk-filled-in-a-restart.md) for that, but cannot keep the disk from hanging.
- **Why it is not fixed.** A member cannot simply go back to the old era: the hung save may still end, and complete a
  majority.
- **Left to try.** Begin no restart while a majority grants, unless a failover or a command is waiting for one. That
  would make the moment rarer, and not remove it.
- **Test.** `TestRestartStopsNoServiceThoughASecondDiskHangsInTheMiddleOfIt`, in `internal/lab/sim`, is expected to
  fail.
