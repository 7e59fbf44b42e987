# A member that could not save said that it was ready

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** One member's disk was full, and all answered `/readyz`. A node with another member and a primary
  was then drained, as the disruption budget allowed, and a tenant was not served for 20 s.
- **Cause.** Readiness asked only whether the member was proven and had a leader.
- **Fix.** `/readyz` and the gRPC health check fail while a save is under way and saves take 1.5 s or more.
- **Cost.** A disk that is that slow holds up upgrades and drains until it is mended. The member goes on serving its
  callers.
- **Test.** `TestMemberMayBeStoppedWhileTheOthersAreReady`.
- **Attacked.** An independent check took the fix out, and the test failed. The Kubernetes services publish members that
  are not ready, so slow disks hide no member from its callers.
