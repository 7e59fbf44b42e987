# A limited tenant pays for HTTP requests that were abandoned during a pause

Date: 2027-01-06. Found by an independent tester (L48).

- **How it shows.** A tenant uses 60% of a new `--values` limit, through HTTP callers that retry after the advised 1 s.
  Their agent is paused for 15 s. When it resumes, calls wait 16 to 30 s more. A paused member or standby does the same.
  Callers with no timeout wait 0.1 s. Credit that a tenant has saved up covers a longer pause, but the number of
  attempts grows with the square of the pause.
- **Cause.** The kernel takes connections for a paused process, and keeps their requests after the callers have closed
  them. `plainCalls.ask`, in `internal/api`, asks for the values before Go's HTTP server has noticed the close. Such a
  request also looks like one from a [caller that half-closes](half-closed-http-caller.md), which must be served.
- **Fix.** Under Linux, a request is refused, retryably, if its connection is already closed and its bytes have waited in
  the kernel for half a second. On a Unix socket a full close is enough, since it differs from a half-close there.
- **Cost.** One system call for each HTTP request. A caller that half-closes gets a 503 after such a pause.
- **Test.** `TestHTTPRequestThatWasAbandonedDuringAPauseIsNotServed`, in `internal/api`.
