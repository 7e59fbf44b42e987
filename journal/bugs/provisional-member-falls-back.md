# A little room on a provisional member's disk stops all service

Since fixed: such a member [grants to later servers](../decisions/later-servers.md) while it is proven.

Date: 2027-01-06. Found by an independent tester. **Open.**

- **How it shows.** One disk of four is full, and its member has [caught up in memory](full-disk-and-later-servers.md).
  The servers restart, another member dies, and all is served. Then 12 KB are freed on the disk. Nobody is served in the
  20 s that were watched. If plenty of room is freed, nobody waits.
- **Cause.** The save that was stuck is of the log as it was when the member withdrew. Once that is saved the member is
  proven, and grants from that log's catalog, which lacks the later servers. The entries since then do not fit. It cannot
  withdraw again, since the two others are no majority.
- **Left to try.** Go on granting from the provisional catalog until the member's own has reached it. The member would
  then grant from one catalog and release servers from another, which bears on order, so it needs a model in `spec/`
  first. Or let a provisional member give up a save of a log that is older than its catalog.
- **Test.** `TestMomentOfRoomOnAProvisionalMembersDiskStopsNoService`, in `internal/lab/sim`, is expected to fail.
