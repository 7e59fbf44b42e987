# A client dialled a second stream while its first was opening

Date: 2027-01-09. Found by CI, once retries in an outage had been slowed.

- **How it showed.** Where UDP was blocked and streams opened slowly, each client opened two.
- **Cause.** The client noted whether a stream was opening only at the end of each event, before that event's own dial.
  A retry usually came between two steps of the search, and hid that.
- **Fix.** It also looks just before its timers run.
- **Cost.** None.
- **Test.** `TestClientOpensOneStreamThoughItOpensSlowly`, unchanged.
