# Stalls that all servers share move groups

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO3 in the known issues. Worse bugs took the
time.

- **How it showed.** Every process stalled for 50 ms in every 250, while most of 14 servers rested. There were 5 to 11
  failovers in 25 s.
- **Cause,** by reading. Resting servers sleep through their stalls, and keep the median near zero. `judgeHealth` leaves
  them out only from 42 servers on.
- **A possible fix,** not made. Leave every resting server that is well out of the medians.
- **Test,** marked as expected to fail. `TestStallsThatAllShareMoveNoGroupThoughMostServersRest`.
