# Java's blocking call ran other transactions inside its caller's lock

Date: 2027-01-09. Found by an independent test of the clients (CL3).

- **How it showed.** Tasks of the common pool took commit timestamps under one lock. Up to 199 of 200 were inside it at
  once, and got descending timestamps.
- **Cause.** The call waited in `CompletableFuture.get`, which runs other tasks of the caller's pool while it waits.
- **Fix.** Every wait is on a latch, that of a returned future or a stage chained to it included. The libraries for C,
  C++ and Rust wait on primitives that run nothing.
- **Attacked.** An independent test found that a waiter can still run its own future's stages, and that a future from
  `allOf` still runs the pool's tasks (NL2). Both are how the JDK defines those, and the second is out of any library's
  reach. So the library's README promises this only of blocking calls.
- **Cost.** A waiting task holds its thread.
- **Test.** `TestAJavaCallerRunsNoOtherTaskInsideItsLock`.
