# Waits at a paused server left no event

Date: 2027-01-10. Found by the check of clients' records (RE14).

- **How it showed.** All servers were paused for 1 s. Of 100 waits of over 300 ms, 37 to 60 were missing from
  `tso events --tenant`.
- **Cause.** A server measures the wait in its socket only for a full batch of datagrams, and otherwise counts from the read.
- **Fix.** A stall of 100 ms or more is recorded for all the server's groups, as such a wait in the socket is. To ask the kernel after every gap
  would give only the age of a batch's last datagram.
- **Cost.** A tenant that made no call during a stall also has the event, which says only that its server stalled.
- **Test.** `TestWaitAtAPausedServerIsInItsTenantsEvents`.
