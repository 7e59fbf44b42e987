# One member's address in another cluster made every server unready

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member of four died, and another cluster answered at its address. Every server went on serving,
  but its `/readyz` failed, so a load balancer served nobody. A member's disk from before a restore did the same.
- **Cause.** A server took any one such answer to mean that the whole store had been replaced.
- **Fix.** It ignores them while it hears a majority of its own members. An independent tester showed that one late
  grant then still made it unready for a second, so they now only explain a missing lease.
- **Cost.** None.
- **Test.** `TestServerIsReadyThoughOneMembersAddressHasPassedToAnotherCluster`.
