# Servers that are a second from the store forward nothing (open)

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With round trips of 1 to 1.2 s from every server to the store, a client that reached only a standby
  waited for the whole cut, up to 41 s. At 1.2 s, timestamps also fell behind real time without bound. At 800 ms all was
  well. The tester also saw values 4 to 6 s late under `--lease 30ms`, with jitter and one server without TCP, on a busy
  machine.
- **Cause.** Not traced. A forwarded request is given up after 1 s, which is less than one round. The lag has not been
  shown in the simulator.
- **Left to try.** Let those limits follow the measured length of a round.
- **Test.** `TestServersOverASecondFromTheStoreForwardForOneAnother` is expected to fail.
