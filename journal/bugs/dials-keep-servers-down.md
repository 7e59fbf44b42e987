# After a spell of starved servers, clients' dials kept the fleet down

Date: 2027-01-10. Found by the test of overloads and sizes (LI1).

- **How it showed.** Nine small servers with 10,000 clients were starved for 10 s. 35 s later, over half of all calls still failed.
- **Cause.** A client that hears no datagram dials, in case UDP is blocked. Handshakes then took the CPU that the reader of datagrams needed,
  so more clients heard none. The slots bounded how many handshakes ran at once, and not their share.
- **Fix.** While a process is behind with its clients' datagrams, their handshakes get a tenth of its CPU, and wait before their ClientHellos are
  parsed (`net/transport/backlog.go`). A client that hears some datagrams spaces the dials that connect and get no answer
  (`net/stream/backoff.go`). [The decision](../decisions/behind-is-not-blocked.md) has the figures and the costs.
- **What is left.** With clients of 0.4.0, one run of three took 16 s to recover, and had calls of 15 s meanwhile.
- **Tests.** `TestClientsHandshakesGetATenthOfAProcessThatIsBehindWithItsDatagrams` and
  `TestOnlyAClientThatHearsDatagramsDialsProcessesThatAreBehindLessAndLess`. No test in CI has the whole loop on real processes.

The same test saw that a client on a machine with no free port searched for a spare one at each datagram, which took 85% of its CPU. It now
tries once a second: `TestSparePortThatCannotBeOpenedIsNotTriedForEachDatagram`.
