# The HAProxy example's gRPC client exited at a retryable refusal

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One server was cut off from the cluster, and not from HAProxy. The client exited with `UNAVAILABLE`
  after a second.
- **Cause.** A gRPC refusal is HTTP status 200 with a trailer, which HAProxy does not repeat.
- **Fix.** The client sets gRPC's own retry policy.
- **Cost.** None.
- **Test.** `TestGeneratedClientBehindHAProxyOutlivesAServerThatIsCutOff`.
  `TestGeneratedClientBehindHAProxyNeedsNoLogic` gained gRPC callers that repeat nothing, so that it still tests
  HAProxy's own retries.
