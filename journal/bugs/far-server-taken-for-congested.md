# A very far server took its long path for congestion, and claimed too late

Date: 2027-01-06. Found by the work on [a server with a poor link](poor-server-never-claims.md).

- **How it showed.** Clients reached only a server that was 800 ms from the store. Each time the store tried the other
  servers again, they waited from 8.7 s to a little over 10 s.
- **Cause.** A server whose rounds of renewals are late or lost waits 3 s before it claims, since in an overload its
  primary is more likely busy than cut off. On a long path every round is late. Besides, the balancer could hand a group
  on just after an urgent claim, before the claimant had served anybody.
- **Fix.** A server does not count itself congested if for 3 s no round has been lost, and all have taken the same time,
  to within a quarter (`storePath` in `core/server/missed.go`). The balancer leaves a group alone for 5 s after a claim.
- **Cost.** A claimed group is balanced up to 5 s later. A far server whose link also loses whole rounds, or jitters by
  over a quarter of its round trip, still waits the 3 s. The longest wait in the scenario is now 7.4 to 8.7 s.
- **Test.** `TestVeryFarServerRegistersAndClaimsAgainInTime`.
