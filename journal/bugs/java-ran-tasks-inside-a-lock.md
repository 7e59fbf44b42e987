# Java's blocking call ran other transactions inside its caller's lock

Date: 2027-01-09. Found by an independent test of the clients (CL3).

- **How it showed.** Tasks of the common pool took commit timestamps under one lock. Up to 199 of 200 were inside it at
  once, and got descending timestamps.
- **Cause.** The call waited in `CompletableFuture.get`, which runs other tasks of the caller's pool while it waits.
- **Fix.** Every wait is on a latch, that of a returned future or a stage chained to it included. The libraries for C,
  C++ and Rust wait on primitives that run nothing.
- **Cost.** A waiting task holds its thread.
- **Test.** `TestAJavaCallerRunsNoOtherTaskInsideItsLock`.
