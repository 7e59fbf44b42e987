# An HTTP caller read the answer to a request that it had given up

Date: 2027-01-09. Found by an independent review of the known issues of 0.2.0 (J14). It remains a limit.

- **How it showed.** A caller timed out, kept its connection, and asked again later. It read the first answer, whose
  value was below one that another caller had since received.
- **Cause.** HTTP/1.1 matches answers to requests by their order alone, and this caller loses count.
- **Tried,** with plain sockets on Linux's loopback: to end the connection after every answer.

  | the server | the caller asks again after the answer has come | before it has come |
  |---|---|---|
  | closes | reads the stale answer | reads the stale answer |
  | resets | gets an error | reads the stale answer |

  A server could also drop a connection on which a second request waits, but that request may still be on its way. So no
  server can keep such a caller safe, and trying would take keep-alive connections from all others.
- **What was done.** An answer repeats the request's header `X-Request-Id`, so a caller that cannot close its connection
  can tell. That does nothing for one that does not check.
- **A hole in that,** found by an independent test (XK2). Only answers with timestamps had the header, so late bounds
  passed for fresh ones. The outermost handler now sets it: `TestHTTPAnswerNamesItsRequestOnEveryRoute`.
- **Cost.** None is known.
- **Tests.** `TestHTTPAnswerNamesItsRequest`. `TestHTTPCallerThatKeepsAConnectionAfterATimeoutGetsNoStaleValue` fails.
