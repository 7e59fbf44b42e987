# A thief's last request put its tenant in debt after the revocation

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A thief with a client's key kept asking over HTTP for 65,536 values, against a limit of 100 a
  second. After 7 of 16 revocations the tenant's honest client was still refused, with a debt of 11 minutes.
- **Cause.** A server [ended every debt](combined-requests.md) once, as it heard of the revocation. But a key is
  checked when its request is let in, and the request is charged later: after a queue, or after a forwarder's retry. The
  core does not know whose request it is.
- **Fix.** A server ends every debt again 2 s later, when parked requests have expired, and 9 s later, when a member
  that is cut off has stopped forwarding. It now leaves the bucket full, so that no tenant gets a new burst.
- **Cost.** A tenant that is really in debt is served early up to three times for each revocation, where it was once.
  The thief's tenant can still be refused for 2 s, or for 9 s if the thief found such a member.
- **Test.** `TestRevocationEndsTheDebtOfARequestThatWasUnderWay`, in the simulator.
