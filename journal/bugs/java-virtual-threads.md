# Virtual threads deadlocked the Java client

Date: 2027-01-09. Found by an independent test of programs that embed the libraries (EM1).

- **How it showed.** On Java 21, virtual threads that called within monitors hung for good, though the agent served.
- **Cause.** The connection's lock woke a virtual thread that had no carrier, while threads that were pinned to all the
  carriers waited behind it.
- **Fix.** That lock is a monitor, so no thread that waits for it gives up its carrier.
- **Cost.** CI needs a JDK 21.
- **Test.** `TestVirtualThreadsMayCallWithinMonitors`.
