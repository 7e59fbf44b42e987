# A test's stopped listener still took connections

Date: 2027-01-10. `./test.sh` failed by chance in `TestWhatVanishesUnexplainedHoldsTheRestore`.

- **How it showed.** The test's first look, at an address where nothing should run, met a connection that was reset.
- **Cause.** The test starts a gRPC server in a goroutine to get a port, and stops it at once. If `Serve` has yet to begin, `Stop` knows of no
  listener, and `Serve` closes it later. The kernel meanwhile took the look's connection. The product was right to hold the restore.
- **Fix.** The test's `stop` closes the listener itself. Nothing that it demands has changed.
- **Cost.** None.
