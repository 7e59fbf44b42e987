# A limited tenant paid for values that its primary threw away

Date: 2027-01-09. Found by an independent test of the clients (DB3).

- **How it showed.** A tenant with `--values 500` asked for 15,000 values just as the store stalled for 1.4 s. It was
  then refused for 22 s, though it had received nothing.
- **Cause.** A primary charges for values when it takes them, and they leave only once a round has confirmed them. It
  refunded nothing if they never left: when the request expired or was redirected, when the server registered anew, or
  when the values proved too old.
- **Fix.** All those paths go through `discardTaken`, which refunds the values. It does not if a new limit or a
  revocation has ended the debt meanwhile. The request itself still counts against `--requests`, since it cost the work.
- **Cost.** One comparison for each answer. It was not timed. On real processes, the call above is now served at once.
- **Tests.** `TestLimitedTenantPaysNothingForValuesThatNoRoundConfirmed`,
  `TestLimitedTenantPaysOnceForValuesThatAreTakenAgainAfterAFreeze`, `TestDebtThatHasBeenEndedIsNotRefundedToo`.
