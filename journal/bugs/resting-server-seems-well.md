# A server that kept stalling counted as well once it rested

Date: 2027-01-10. Found by the test of servers and members (CO2).

- **How it showed.** Three servers of twelve stalled for 150 ms in about every 400. The balancer gave them groups again
  after 19 to 52 s. The simulator shows it only if the stalls come at uneven times.
- **Cause.** `Server.advance` took a whole rest off each gap between events, so a stall of up to 0.3 s counted as 20 ms.
  In a large fleet an idle server has no pulses at all. There the sick could also outnumber the three servers that
  never rest, and so become the median.
- **Fix.** A stall counts from when the event was due. In a large fleet, members keep a stalling sick server awake, and it is
  no measure of the others. See [the decision](../decisions/sick-and-resting-servers.md).
- **Cost.** Such a server renews as often as a busy one, until it is well.
- **Test.** `TestServerThatKeepsStallingGetsNoGroupOnceItRests`.
