# In a busy process, a handshake's turn never came

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Under TLS, 300 clients shared a process with goroutines that kept every thread busy. After a
  blackout the last was served in 75 s. Without TLS that took 1 s.
- **Cause.** `dial.AwaitTurn` lets one dial for each thread begin in each pass through the scheduler's run queue
  ([one-handshake.md](../decisions/one-handshake.md), rule 2). Where other work fills that queue, it is a few dials a second.
- **Fix.** A dial goes ahead without a turn after a random time of 1 to 3 s. The same case then took 3.7 s.
- **Cost.** A process whose handshakes alone need more than 3 s of CPU now has many under way at once, so some may time
  out and be made again. That [made a crowd collapse](crowd-under-tls.md), and now has a limit.
- **Test.** `TestDialGoesAheadThoughItsTurnNeverComes`, in `internal/base/dial`.
- **Attacked.** An independent check took the fix out, and the test failed.
