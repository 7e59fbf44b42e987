# The liveness probe would kill a member that a crowd was dialling

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With 5,000 handshakes a second on two cores, 18 and 24 of 30 probes failed. Kubernetes would have
  killed a healthy member, and sent its crowd to the others.
- **Cause.** The probes used TLS, so they waited their turn among the handshakes, with the default timeout of 1 s.
- **Fix.** Both probes use plain HTTP, which `/healthz` and `/readyz` allow. The liveness probe waits 5 s, and may fail
  six times.
- **Cost.** A process that hangs is restarted after a minute instead of 30 s. The cluster does not wait for that.
- **Test.** `TestLivenessProbeSparesAMemberThatACrowdIsDialling` reads the manifests. The crowd itself is not in CI,
  because its result depends on the CPU.
