# A client's key took memory without bound

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** In an independent check, six connections of one tenant's client took 1.6 GiB of a member with
  `--client-memory 32`.
- **Cause.** A gRPC call was refunded when its handler returned. gRPC keeps the call, its headers and 64 KiB of further
  data until the last frame is written, and the peer decides when that is.
- **Fix.** A connection watches the heads of its HTTP/2 frames. It is charged for each call until the last frame, for
  unread data, and more for a call whose handler has returned. The attacks now take under 10 MiB.
- **Cost.** A lock for each read and write, and a map lookup for each frame. Every call on a connection is charged for
  the largest headers that the connection has had.
- **Test.** `TestOneTenantsClientCannotTakeMoreThanTheClientMemory`. It measures Go's heap, which the race detector does
  not inflate.
- **Attacked.** An independent check got round the count with [one malformed frame](refused-frames.md). With that
  fixed, a limit of 128 MiB kept an honest connection with 700 busy streams and 300 callers that often cancel.
