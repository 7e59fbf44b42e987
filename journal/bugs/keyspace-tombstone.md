# TiKV's client was told that an unknown keyspace had been deleted

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** For a second after the client reconnected, `LoadKeyspace` gave a `TOMBSTONE` for an unknown name,
  instead of an error.
- **Cause.** The client's constructor must be given a tombstone, or it retries for 100 s. Any connection that had yet to
  make a health check was taken for a constructor's.
- **Fix.** A connection gets errors for 1.5 s first, by when a running client has made its check.
- **Cost.** A constructor that is given an unknown name returns after 2 s, instead of at once. A running client whose
  health checks are held up for that long can still see the tombstone.
- **Test.** `TestUnknownKeyspaceIsAnErrorOnANewConnection`.

**Later, 2027-01-08.** No caller gets a tombstone any more:
see [safer-defaults.md](../decisions/safer-defaults.md).
