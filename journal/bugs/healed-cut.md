# gRPC callers stayed unserved after a partition had ended

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** After a cut of 34 s, gRPC callers and TiKV's client waited 21 s more. After one of 225 s they
  waited 115 s.
- **Cause.** A stock gRPC client keeps its connection, whose kernel retransmits 25, 51, 102 and 204 s after the cut
  begins. The oracle never reset such a connection, and gave it up silently after 140 s.
- **Fix.** A process probes each gRPC connection. If the peer is silent for 5 s, the process keeps the socket for up to
  17 minutes, and resets it as soon as the peer is back. Callers are then served in about 1 s.
- **Cost.** A probe every 2 s on an idle connection, and a system call a second on each. A connection that was silent
  for 5 s fails the calls that it has. It works only on Linux, and with a reply in flight only since Linux 6.15.
- **Test.** `TestLateClientsAreServedSoonAfterALongCutHeals`.
- **What no design can fix.** If the cluster lost power during the cut, no process remembers the client, so none can
  send it a reset: `TestLateClientsAreServedSoonAfterALongBlackout`. The client's own keepalives mend that, so the guide
  and the example now set them: `TestClientsWithKeepalivesAreServedSoonAfterALongBlackout`.
- **Attacked.** By reading only. An independent check found no leak: a kept socket stays in its pool, which evicts the
  oldest first. A sound connection can be reset if three probes in a row are lost, which costs its client a new
  connection.
