# A forked child gave its parent another tenant's timestamp

Date: 2027-01-09. Found by an independent test of the clients (CL4).

- **How it showed.** Process 1 of a container forked into a new PID namespace. The child hung, and the C parent got the
  child's value as its own, an hour back.
- **Cause.** C and Rust knew a fork only by the process's ID, which was the same. The child then wrote its parent's next
  call ID on their shared connection.
- **Fix.** The ID is kept in a page that the kernel clears in every child (`MADV_WIPEONFORK`). That also covers a bare
  `clone`, which `pthread_atfork` would miss. Java and Go cannot fork.
- **Cost.** A page for each client.
- **Test.** `TestAChildProcessThatHasItsParentsIDIsToldSoToo`.
