# One client's idle health watches stopped all failover

Date: 2027-01-09. Found by an independent test under stress (SX4).

- **How it showed.** A client opened 17,000 watches at each member, and sent nothing more. The store lost its leader,
  and a dead server's tenants waited 25 s.
- **Cause.** Each watch took the core's lock four times a second. Admission control sees only what callers send.
- **Fix.** One goroutine polls for all watches, and wakes them only when the answer changes.
- **Cost.** None.
- **Test.** `TestIdleHealthWatchesCostTheOracleNoMoreThanOne`.
