# One forwarded request could shut a limited tenant out

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check on the simulator, a tenant with a limit was unserved ten minutes after a
  thief's one request.
- **Cause.** A forwarded request says how many clients' requests it stands for, and up to 4 billion were believed.
- **Fix.** It counts as no more requests than it asks for values.
- **Cost.** None.
- **Test.** `TestAServerCannotUseUpATenantsLimitForGood`, in the simulator.
- **Attacked.** An independent check asked for 65,536 values in that one request. Against a limit of ten requests a
  second, the tenant was then shut out for two hours, though the key was revoked. Now a revocation ends every debt:
  `TestRevocationEndsTheDebtThatAThiefRanUp`. So a tenant that was really in debt is served early, once.
