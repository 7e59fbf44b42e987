# TiKV's clients stopped while full disks left no leader

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four filled, one of them the leader's. About 11 s later every running TiKV client
  stopped, and no new one could start. All other callers were served. The leader's disk and one dead member did
  the same.
- **Cause.** A member answered PD's lookups only while it knew a leader, so that a client would leave a member that is cut
  off. Here no leader could be elected, so every member refused.
- **Fix.** A member that grants leases also answers if a majority grants, some disk is in doubt, and no member in reach can
  commit (`Routing` in `core/store/status.go`). One that is cut off still refuses. `/readyz` is unchanged.
- **Why it is safe.** A lookup gives only a route. A stale one leads to a server that refuses.
- **Cost.** None is known.
- **Test.** `TestMembersGiveRoutesWhileFullDisksLeaveNoLeader`, in `internal/lab/sim`.
