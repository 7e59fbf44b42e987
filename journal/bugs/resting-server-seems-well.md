# A server that keeps stalling counts as well once it rests

Date: 2027-01-10. Found by the test of servers and members. **Open:** it is CO2 in the known issues. Worse bugs took the
time.

- **How it showed.** Three servers of twelve stalled for 150 ms in about every 400. The balancer gave them groups again
  after 19 to 52 s. The simulator shows it only if the stalls come at uneven times.
- **Cause,** by reading. `Server.advance` takes a whole rest off each gap between events, so a stall of up to 0.3 s
  counts as 20 ms. In a large fleet an idle server has no pulses at all.
- **A possible fix,** not made. Count how late each event is beyond `tickDue`.
- **Test,** marked as expected to fail. `TestServerThatKeepsStallingGetsNoGroupOnceItRests`.
