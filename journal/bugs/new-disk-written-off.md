# A new disk was written off in place of the failed one

Date: 2027-01-09. Found by an independent test of the [vote from memory](../decisions/diskless-voter.md) (YD2).

- **How it showed.** A diskless member died together with a zone, and returned on an empty directory. It copied the log of
  the half that had never stopped, but the store did not restart.
- **Cause.** The record names a member, and not a disk. So the restart wrote the copy off, though it held every entry.
- **Fix.** The member's heartbeats say that it has made such a copy, and its disk then counts like any other that was empty.
- **Cost.** One field in the heartbeat, at cluster version 4.
- **Test.** `TestMendedMemberRestartsWhileAZoneIsDown`, and `spec/check diskless proven_half`.
