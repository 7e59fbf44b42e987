# A caller with short deadlines was never served by a slow primary

Date: 2027-01-06. Found by a sweep of the simulator's seeds (9151001175).

- **How it showed.** The store heard a primary well, but its round trips to clients and standbys took 400 ms. A caller
  that gave up each call after 250 ms was never served, though it reached both standbys at once.
- **Cause.** A standby claimed a group only after 0.7 s of silence. No server knows a caller's deadline, so
  [any such threshold](../decisions/last-misses.md#not-mended) leaves some callers out.
- **Fix.** The client does know. If for 2 s every answer for a tenant takes over 50 ms while its callers give up, the
  client sets the flag *impatient* on requests to standbys (`core/client/impatience.go`). A standby claims the group if
  the primary leaves such a request unanswered for 50 ms longer than two of the standby's own rounds. Neither does so in
  an overload, and the store holds the claim back like any other. The caller is served after 3 to 5 s.
- **Cost.** One more flag in datagrams and streams, which an older server ignores. An impatient client sends a copy a
  second, from its ration of trials. A caller that keeps cancelling can cost a slow primary a group that it served well
  enough for others.
- **What is left.** No primary is replaced for less than 50 ms, since busy machines differ by that much. HTTP and gRPC
  callers without an agent send no such flag.
- **Tests,** in `internal/lab/sim`: `TestCallerWithShortDeadlinesIsServedThoughThePrimaryIsSlow`,
  `TestImpatientCallersAreServedAtAnyPaceThoughThePrimaryIsSlow` and `TestImpatientCallerMovesNoGroupIfThatWouldNotHelp`.
