# The servers' votes put the store's time ahead by their round trip

Date: 2027-01-09. Found by the simulator's [judge of steps](weak-judges.md), in seeds 7100032051 and 8100005842 at 2732d27b.

- **How it showed.** A merge and a handover each jumped by 54 to 61 ms. One member was out of reach, and another's wall
  clock was fast. That breaks promises 9 and 11. With questions that took 150 ms, a timestamp was 163 ms ahead.
- **Cause.** The servers then vote on the time. A member dated each server's reading from its own question, so the reading
  erred late by the wait for the answer, which may be 0.5 s. That suits the upper bound on the time, but it also served
  as the lower one, which the store's time may not fall below.
- **Fix.** The lower bound dates each reading from its arrival.
- **Cost.** The bounds lie a round trip further apart. So servers whose clocks differ by nearly a second decide less often.
- **Test.** `TestHandoverMovesNoTimeThoughServersMustOutvoteAFastClock`. Both seeds now pass. It was not tried on real
  processes.
