# A test's free port was still in use

Date: 2027-01-05. Found by CI.

- **How it showed.** One run of CI failed as a cluster of `test/pdclient` started: "address already in use".
- **Cause.** The lab opens and closes a port to see that it is free, and a proxy then listens there. A child process has
  copies of all sockets from its fork until its exec. The lab kept its own processes from starting during the probe, but
  not the commands that other tests run at the same time.
- **Fix.** On Linux the probe holds Go's lock against forks (`probe` in `internal/lab/cluster/ports.go`). It costs nothing.
- **Test.** `TestProbedPortIsFreeThoughOtherGoroutinesStartCommands`, which failed at once with the same error before.
- **Attacked.** An independent check ran the test on a crowded machine. It passed five times of five, and without the
  lock failed three times of three. A test that closes a listener of its own, and at once starts a process on that port,
  could still meet such a child; that was not seen.

## One fork that takes no lock

The test failed in CI once more, and again in a busy run, both times in its first 10 ms. That pointed at something that
happens once. Package `os` finds out whether pidfds work by cloning a child, the first time that it starts or finds a
process, and it does not take `ForkLock` for that. The child held a copy of the probe's listener.

A probe now has that check made first. With the race detector on two cores, 13 of 1,500 starts of the test failed before,
and none of 1,500 after. Running the test many times in one process could never have shown it.
