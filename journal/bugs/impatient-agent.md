# An agent never had a slow primary replaced

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Zones were 80 ms apart, and callers gave up after 120 ms. Go callers
  [had their primaries replaced](impatient-caller.md) in 3 to 5 s. An agent's callers were never served, and nor was
  a Go caller that tried every 3 s.
- **Cause.** The client noticed that a caller had given up only when the call was cancelled, and an agent's call outlasts
  its caller. It also forgot slow answers after 2 s.
- **Fix.** A caller that leaves counts as one that gives up. Slow answers are remembered for 10 s, or until a quick one.
  In the tester's episode the agents' callers then waited 2.3 to 2.7 s.
- **Cost.** A client whose own link is slow sends its copy a second for longer.
- **Test.** `TestAgentWhoseCallersKeepLeavingTellsAStandby`, and two more paces in
  `TestImpatientCallersAreServedAtAnyPaceThoughThePrimaryIsSlow`.
- **Still open.** It takes two calls to see the need, and one for each standby that is tried. Of six callers that tried
  every 3 s, three waited 9.4 s, one 12.5 s, and two for all of the 31 s; those two were not traced. Left to try: tell
  both standbys as soon as the second slow answer comes. `TestImpatientCallerThatSeldomAsksIsServedThoughThePrimaryIsSlow`
  is expected to fail.

Callers that seldom ask were [mended later](seldom-and-impatient.md).
