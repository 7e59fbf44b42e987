# An agent that failed every call raised no alert

Date: 2027-01-10. Found by the test by the manual (AD10).

- **How it showed.** With its certificate revoked, an agent failed 98 calls of 98 in 140 s, and no alert was even
  pending.
- **Cause.** `TsoCallersWaiting` leaves out the outcome `failed`, so that calls for unknown tenants page nobody.
- **Fix.** `TsoAgentFailing` pages for an agent that fails calls and serves none. A gauge of readiness would miss an agent that is ready,
  but whose certificate covers none of its callers' tenants. A share of failures would page for a flood of unknown tenants.
- **Cost.** An agent pages if its only callers keep asking for a deleted tenant. The rule needs no new metric, so it covers agents of 0.4.0.
- **Tests.** `TestAgentThatFailsEveryCallPages`, and a case in `alerts_test.yml`.
