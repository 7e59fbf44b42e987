# Waits at a paused server leave no event

Date: 2027-01-10. Found by the check of clients' records. **Open:** it is RE14 in the known issues. Worse bugs took the
time.

- **How it showed.** All servers were paused for 1 s. Of 100 waits of over 300 ms, 37 to 60 were missing from
  `tso events --tenant`.
- **Cause,** by reading. A server measures the wait in its socket only for a full batch of datagrams, and otherwise
  counts from the read.
- **A possible fix,** not made. After a stall, record all the server's groups.
- **Test,** marked as expected to fail. `TestWaitAtAPausedServerIsInItsTenantsEvents`.
