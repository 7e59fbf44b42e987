# A Kubernetes rollout did not wait, and could stop a majority

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** An independent check ran the StatefulSet controller of Kubernetes 1.30 on the manifests. It
  replaced members 2 s apart, where deploy/README.md said 35 s, and a new client then waited 27 s for DNS. With one
  member down, it stopped a second.
- **Cause.** The store needs `podManagementPolicy: Parallel` to form. Under that policy the controller ignores
  `minReadySeconds`, and looks only at pods of a higher number. No rollout heeds a disruption budget.
- **Fix.** The readiness probe waits 35 s, which paces drains too. Members are updated `OnDelete`, by evictions, which
  do heed the budget.
- **Cost.** A new pod is unready for 35 s, though it serves. Updating members takes a loop of evictions, which has not
  been run against a real cluster.
- **Test.** `TestARolloutWaitsForDNSCachesAfterEachPod` and `TestARolloutLeavesAMajorityWhileAMemberIsDown`. They read
  the manifests, since the controller is too large a dependency.
