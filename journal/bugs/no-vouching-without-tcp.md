# Without TCP, one dead cell stopped all first calls

Date: 2027-01-10. Found by the test of cells (CS12).

- **How it showed.** An agent had only UDP. With another cell down, a healthy cell's tenant went unserved for all of 25
  s.
- **Cause.** A store's word on its neighbors fits in no datagram, and a client's streams never used the tunnel.
- **Fix.** While the shell has a question, its streams fall back on the tunnel, as the fetch of a ticket does. The first
  call took 0.8 s.
- **Cost.** Such a stream to a dead process also sends it an occasional datagram.
- **Tests.** `TestCallerWithoutTCPIsServedWhileAnotherCellIsDown`.
