# Java's futures hung behind blocked stages, or closed the client at the limit on threads

Date: 2027-01-09. Found by an independent test of the clients (CL5, CL6).

- **How it showed.** Stages that waited for further calls under one lock hung for good, and so did every later future.
  And after one second in which the JVM could start no thread, every call failed as `closed`.
- **Cause.** Futures were completed in a pool that grew only for waits that it knew of. If it failed to grow, the error
  ended the connection's thread.
- **Fix.** `Completer` adds a thread whenever its queue is held up, whatever the reason. One thread never retires, and a
  failure to start another leaves the call queued.
- **Attacked.** An independent test found that a full heap still ended that thread (NL3). A turn that runs out of memory
  now drops the connection, and loses no call: `TestAJavaClientOutlivesAFullHeap`.
- **Attacked again.** That test then failed in 2 runs of 40: under a full heap the JVM may drop frames without running
  their `finally`, so the thread lost track of its lock. A caller's stack overflow left the lock held too (AA2), and a
  failed dial leaked its socket (AA3). The lock is now a monitor, which the JVM always frees, and a write counts as torn
  until it has ended: `TestAJavaClientOutlivesACallersFullStack`. Both tests passed 48 runs of 48.
- **Attacked a third time** (BL2). Under the parallel collector the thread still died in 9 JVMs of 10. Its recovery used
  classes for the first time, the JDK's among them, and those then stayed broken. A client now goes through a failure
  once as it opens, and its thread survives any error: `TestAJavaClientOutlivesAHeapThatStaysFull`.
- **Cost.** One more idle thread for each client. Calls are written with the lock held, and a client's
  [greatest rate is lower](../decisions/cost-of-fixes.md).
- **Tests.** `TestJavaStagesMayWaitForCallsUnderOneLock`, `TestAJavaClientServesOnWhileNoThreadCanBeStarted`.
