# TiKV's client returned timestamp 0 once a context had ended

Date: 2027-01-09. Found by an independent test of the clients (CL1).

- **How it showed.** On a healthy cluster `GetTS` returned 0, or rarely an old value, with no error: once for every
  1,300 to 9,000 calls that gave up. A third of these went to callers whose own context never ended.
- **Cause.** That client keeps its requests in a pool. If a context ends just after its request is queued, the request
  goes back to the pool while the dispatcher holds it, and the next call gets its completion (tikv/pd#11274). No server
  can prevent that, but our documented call led into it.
- **Fix.** The module `clients/safepd` wraps the client. It passes on no context that can end, and keeps each caller's
  deadline by itself. The wrapper is a `pd.Client`, so client-go takes it. The documents, the tests and the outside
  check all use it.
- **Not chosen.** A newer client: the newest that the module proxy offered was the one that we pin, and the report is
  open. Advice to pass `context.WithoutCancel`: callers would lose their deadlines.
- **Cost.** A goroutine for each call, which was not timed. In an outage up to 10,000 abandoned calls stay inside the
  client. Users must change one line, and the bare client keeps the bug.
- **Tests.** `TestAContextThatEndsGivesNobodyAWrongTimestamp`, and those in `clients/safepd`.
  `TestBareClientGivesNoWrongTimestampWhenAContextEnds` is expected to fail.
