# A server that was too slow for its share kept it, unless it failed twice

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** Once clients repeated their requests less, `TestSlowServerIsGivenLess` failed under 4 seeds of 12.
  The slow server limped on with a standing queue, and was never revoked.
- **Cause.** The balancer lowered a server's capacity only at its second revocation.
- **Fix.** Each load report says how much longer the server's rounds of renewals took than its quickest lately. A server
  is *swamped* if that wait, in three reports in a row, is 10 ms more than four times that of three servers in four. It
  is then given a quarter less (`core/placement/capacity.go`). When most servers wait over 62 ms, the fleet is
  overloaded and needs them all, so all that was learned is forgotten.
- **Cost.** A server whose path to the store becomes longer looks swamped for up to 30 s, and regains its share over
  some minutes. Slow machines that are over a quarter of the fleet are still found out only by their failures. The load
  report has a new field.
- **Tests.** `TestServerWithAStandingQueueIsGivenLessThoughItNeverFails`, `TestOverloadedFleetUsesEveryServerInFull`,
  and `TestSlowServerIsGivenLess`, which now follows `-sim.seed`.
