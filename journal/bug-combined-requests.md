# One forwarded request could shut a limited tenant out

Date: 2027-01-05

- **How it showed.** In an independent check on the simulator, a tenant with a limit was unserved ten minutes after a
  thief's one request.
- **Cause.** A forwarded request says how many clients' requests it stands for, and up to 4 billion were believed.
- **Fix.** It counts as no more requests than it asks for values.
- **Cost.** None.
- **Test.** `TestAServerCannotUseUpATenantsLimitForGood`, in the simulator.
