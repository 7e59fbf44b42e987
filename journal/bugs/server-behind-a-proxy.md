# A server behind a TCP proxy did not join

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** A restarted server never joined if half or more of its `--store` addresses were proxies that pass
  only TCP. It had done so before servers began to [choose their cluster](stale-address.md).
- **Cause.** The server asked its questions only by UDP, so a proxy's address was silent, and no cluster had most of the
  list.
- **Fix.** The questions go by TCP too, as a Go client's do. The rules of the choice are the same.
- **Cost.** A starting server connects to every address on its list, and gets most answers twice.
- **Test.** `TestRestartedServerJoinsThroughAProxyThatPassesOnlyTCP`.
- **Attacked.** By reading only. An answer that comes twice counts once, and nothing else was found.
