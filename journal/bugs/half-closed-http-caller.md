# An HTTP caller that half-closed its connection was not served

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A caller that closes its sending half after the request, as `nc -N` does, got 503 for 145 requests
  of 150.
- **Cause.** Go's HTTP server takes that for the caller's leaving, and cancels the request while its values wait for the
  store's confirmation.
- **Fix.** A request that is cancelled within 20 ms of being read is kept for up to 1 s more. One that is cancelled
  later ends at once, as before, since an agent must know when its callers give up.
- **Cost.** A caller that really leaves at once is served, and its tenant is charged. A half-closed caller whose answer
  takes over 1 s gets 503, and must retry. A caller that left while the process was paused
  [is charged too](requests-abandoned-in-a-pause.md), as it was before.
- **Test.** `TestHTTPCallerThatHalfClosesIsServed`, `TestOnlyACallerThatClosesAtOnceIsWaitedFor`.
