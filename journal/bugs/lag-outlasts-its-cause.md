# Timestamps stay behind for a moment after the store can save again (J58)

Date: 2027-01-09. Found by narrowing the simulator's [judge of lag](wide-excuses.md). **Open.**

- **How it showed.** In seed 92 with `--failed-disk`, at 2732d27b, a server gave values over a second behind, 0.8 s after
  a majority had become able to save for it. Order was kept. It was not tried on real processes.
- **Cause.** A server makes its callers [wait 3 s](lag-after-a-cut.md) for a ceiling only once in each lag. After that it
  serves late values until a raise is saved, and asks for one only every second.
- **Why it is not fixed.** The server could wait again when a member says that it can commit. But a store that keeps
  saying so and saves nothing would then hold callers up again and again, and one more wait may meet a failover. Either
  could cost the 10 s, which matters more than a second of lag. That was reasoned, and not tried.
- **Cost.** None, since nothing has changed.
- **Test.** `TestTimestampsAreNearRealTimeAsSoonAsTheStoreCanSaveAgain` is expected to fail.
