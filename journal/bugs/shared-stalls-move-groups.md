# Stalls that all servers shared moved groups

Date: 2027-01-10. Found by the test of servers and members (CO3).

- **How it showed.** Every process stalled for 50 ms in every 250, while most of 14 servers rested. There were 5 to 11
  failovers in 25 s.
- **Cause.** Resting servers slept through their stalls, and kept the median near zero.
- **Fix.** A resting server looks at one random moment of each rest whether it is running, and keeps watch once it has met a
  stall. Until it has had 3.5 s for that, a server is sick only if it also stands out among those that are awake. See
  [the decision](../decisions/sick-and-resting-servers.md).
- **Cost.** Three more wake-ups a second at a resting server, in a fleet of up to 41. If most of the awake servers fall sick at
  once, that is found 3.5 s later.
- **Test.** `TestStallsThatAllShareMoveNoGroupThoughMostServersRest` and
  `TestServersThatStallAreFoundSickThoughTheyAreMostOfThoseAwake`.
