# Short stalls made a nearly idle server keep new callers out

Date: 2027-01-10. Found by the test of the fixes (VL1). [The fix of a collapse](dials-keep-servers-down.md) caused it, and no release had it.

- **How it showed.** Servers stalled for 30 ms in every 100, with three quarters of a core to spare. New HTTPS callers, 400 a second, waited up to
  24 s. Release 0.4.0 served them in 0.11 s.
- **Cause.** One datagram that had waited 20 ms made the process count as behind for 250 ms, so each stall renewed that. Handshakes then got a tenth
  of the CPU that the process used, and an idle process uses little.
- **Fix.** It is behind only while datagrams still queue: some check in the last 20 ms must have found one that had waited since the check before.
  The same callers then waited 109 ms at most, in one run.
- **What lost.** To count idle time as the readers' share, by reading. A server that shares its core looks just as idle while the others starve it.
- **Test.** `TestProcessIsBehindNoLongerOnceItsReadersHaveKeptUp`.
