# A client with a good ticket stopped retrying while it waited for another

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Under TLS, 300 clients shared a process with goroutines that kept every thread busy. After a
  restart of the store the last was served in 32 s. Without TLS that took 1 s.
- **Cause.** A silent store makes a client doubt its ticket, and queue for a turn to fetch another. The client's timers
  waited for that turn ([one-handshake.md](../decisions/one-handshake.md), rule 3), though the servers still accepted its ticket.
- **Fix.** Only a client that has no ticket waits. The same case then took 3.4 s.
- **Cost.** After a revocation, clients whose tickets are no longer served spend CPU on retries while they fetch new
  ones. The retry budget limits that. The crowd of 8,000 clients was not measured again.
- **Test.** `TestClientWithATicketDoesNotWaitForTheNext`, in `internal/auth/ticket`.
- **Attacked.** An independent check took the fix out, and the test failed.
