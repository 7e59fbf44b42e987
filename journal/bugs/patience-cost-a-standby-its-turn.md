# A patient tenant skipped the standby that had last served it

Date: 2027-01-10. Known as J30, a part of P65, from the simulator's late runs.

- **How it showed.** A tenant's primary was hidden, and one standby dead. Each call went to the dead one first, though the
  other had just served the call before.
- **Cause.** The turn passed to the next standby at each timeout, even if patience had kept the tenant from asking this
  one. A token that a silent primary gave up for a copy passed it too.
- **Fix.** The turn passes only once its standby has been offered a copy, or for such a token, sent something in this wait.
- **Cost.** None is known.
- **Test.** `TestPatientTenantTurnsFirstToTheStandbyThatLastServedIt`.
