# A client was late if a second process answered at its primary's address

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A replacement server started at a primary's address while the old machine still ran, and the routes
  differed. The store heard the original, so the second process could not register. The clients' packets reached only
  the second. Go clients waited up to 17 s, though the standbys answered them. Order was kept.
- **Cause.** The second process told the clients that it had no lease. A standby could get values from the original, but
  a client sends such [copies](../../internal/core/client/doc.go) freely only round a primary that is silent or has been replaced. This
  one was neither. So the client took it for an outage of the store, and sent about one copy a second, for all its
  tenants together. The group did not move, since the store and a standby found nothing wrong with its primary.
- **Fix.** A client notes when a copy first gets values though the primary says that it has no lease. If the primary
  still says so to a request that was sent a second later, the next copy that is served bypasses it
  (`core/client/copies.go`). Any useful reply from the primary clears the note. So an outage, in which no copy is served,
  goes as before. So does its end, when the primary serves this client too.
- **Cost.** One clock reading for each server that a client knows. While the fault lasts, calls go through a standby.
- **Test.** `TestClientIsServedThoughASecondProcessAnswersAtItsPrimarysAddress`, in `internal/lab/sim`. Its first two
  cases fail without the fix.
