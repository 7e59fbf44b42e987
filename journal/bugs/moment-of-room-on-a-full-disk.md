# A moment's room on a full disk kept its member behind for hours

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full for 25 s. Then 4 KB came free, and were used up. The servers restarted,
  and 15 s later another member died. Nobody was served until the disk was freed.
- **Cause.** A member with a stuck save waits before it [withdraws to catch up](full-disk-and-later-servers.md): 4 s,
  and twice the time of its last save, so that a slow disk is not taken for full. But the last save was the one that had
  waited for room. After an hour with a full disk, the wait was two hours.
- **Fix.** The last save counts for 4 s at most, so the wait is 12 s at most (`isLeftBehind` in
  `core/store/provisional.go`).
- **Cost.** A disk that always takes over 12 s to sync now counts as full.
- **Test.** `TestMemberWhoseFullDiskHadRoomForAMomentGrantsToLaterServers`, in `internal/lab/sim`.
