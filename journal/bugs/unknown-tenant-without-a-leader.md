# No tenant is called unknown while full disks leave no leader

Date: 2027-01-06. Found by an independent tester. [Fixed on 2027-01-09](unknown-without-a-leader.md), so its test is no
longer marked.

- **How it shows.** Two disks of four fill, one of them the leader's. Known tenants are served. A call for a tenant that
  does not exist gets "the store has no leader" until its deadline, 25 s in the tester's runs.
- **Cause.** A member calls a tenant unknown only once it has confirmed its catalog with a majority, and it begins that
  read only while it knows a leader (`ask` in `core/store/requests.go`). No leader can be elected, since a vote must be
  saved.
- **Left to try.** The read itself asks no leader, so that test could go. It has not been tried: it would let members
  give a final answer in states where they now give none, and a wrong
  "unknown" is worse than a late one. It needs a long hunt in the simulator first.
- **Test.** `TestTenantIsCalledUnknownThoughFullDisksLeaveNoLeader`, in `internal/lab/sim`, is expected to fail.
