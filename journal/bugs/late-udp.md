# Late UDP was worse than blocked UDP

Date: 2027-01-09. Found by an independent test of delayed packets (DL2).

- **How it showed.** With UDP between the processes 1.5 s late and TCP prompt, calls waited 13 s. With UDP blocked they
  waited 0.3 s.
- **Cause.** Any datagram that was newer than the last counted as proof that UDP works, so nothing was copied to TCP.
- **Fix.** A datagram does not count if a message that was sent over 250 ms later has already come on the link. Both
  carry the sender's time as their serial, so no format changes. The longest wait is now 0.3 s.
- **Cost.** One more lock for each message on a link. A process whose datagrams queue for that long, while its links do
  not, is sent copies too.
- **Tests.** `TestFailoversAreInTimeThoughUDPIsLateBesidePromptTCP`, and the outside check's `late-udp`.
