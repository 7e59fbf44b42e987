# A standby claimed a group too late after a restart and two failing primaries

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Under the longest lease, on lossy links, a bare majority of four members restarted the store. The
  group's first primary died, and its second lost TCP, both hidden from the client and the last standby. In 47 of 1,500
  seeds the call missed the 10 s.
- **Cause.** The restart and the first failover left 4 s for the standby's claim. A lease now needs all three grants, so
  ordinary loss fails more rounds. One bad round counted as congestion, which holds claims back for a second, and a
  lapse of 300 ms made the standby forget the silence that it had seen. The store then gave the primary a whole second
  to see the seal.
- **Fix.** Congestion takes two failed rounds within 2 s. A standby forgets a silence only after a lapse as long as a
  claim's whole wait, 700 ms. A claimed primary gets 500 ms to see the seal. With only the last of these, 5 of 600 seeds
  missed; with all three, 1 of 1,500.
- **The rest.** The standby had claimed the group from the first primary too. The store dropped that claim, because the
  primary was falling silent, and then chose the hidden server. Soon after a restart or a failure, under a fixed lease
  of 1 s or more, it now lets claims through from the moment that it suspects the primary. With that and
  [urgent claims](primaries-fail-in-turn.md), the longest wait in 5,000 seeds is 9.0 s.
- **Cost.** A primary that neither its clients nor a standby can reach is replaced a little more readily. One that fails
  in those 10 s, and is claimed from, is given no groups for 10 s after it returns.
- **Tests.** `TestRestartAndTwoFailingPrimariesLeaveTimeForTheThirdServer` and
  `TestPrimaryThatDiesSoonAfterARestartLeavesItsGroupToTheStandbyThatClaimsIt`.
  `TestRestartAndTwoFailingPrimariesAlwaysLeaveTime` runs the 5,000 seeds, with `-sim.thorough`.

**A successor's chance was rounded up twice,** found on 2027-01-10. A server looks for claims every 125 ms. It counted a
successor's 400 ms from the first look that found a request waiting, and acted at a later look, so an urgent claim could take
over 650 ms. `TestServerThatIsPromotedInPassingKeepsItsUrgentClaim` failed under 2 seeds of 600 in 0.3.0, and under 5 of 600
since. The chance now counts from the request's arrival, or from the last change of the view if that is later.
That alone mended none of the five: in the one traced, the clients' first request came 0.2 s after the handover, and the
wait for a look still used up the margin. So the server also looks at the moment when the chance ends. All 600 then pass.
