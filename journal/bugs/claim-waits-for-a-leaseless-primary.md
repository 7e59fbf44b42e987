# A claim waited for a primary that completed no round

Date: 2027-01-06. Found by a sweep of the simulator: seed 512021502544196, at 31468175.

- **How it showed.** Under a lease of 3 s, an outage had used up half of a call's 10 s. The primary's link then began to
  lose 71% of its packets. A standby claimed the group within 1.5 s, and the store sealed it. The handover had still not
  ended 4 s later, and the call missed the 10 s.
- **Cause.** A handover ends when the primary confirms the seal, which takes a round of renewals that a majority grants.
  The store revoked a claimed primary at once only if its view was stuck before the seal. This one had seen the seal,
  and could complete no round. So it was left to the usual comparison with the other servers, which is slow when they
  are in trouble too.
- **Fix.** A member also suspects a primary that has not confirmed a claim's seal, and has said for 500 ms that it
  cannot serve. See `holdsUpClaim` in `core/store/health.go`. The seed's longest wait is now 7.5 s.
- **What failed.** At first the rule held for every server. `TestStallOfOneBusyServerBringsDownNoOther` then lost an
  overloaded one under 3 seeds of 16. So it holds only under a fixed lease over 250 ms, and for a server with at most
  300 requests a second. A busier one is still left to the comparison.
- **Cost.** Such a primary loses all its groups, and not only the claimed one. That can befall a healthy primary, if a
  claim is under way when the whole store stops granting for 500 ms.
- **Test.** `TestPrimaryThatCompletesNoRoundHoldsUpNoClaim`. Its handover took 4.5 s, and now takes 1.6 s.

## Behind another transfer

Date: 2027-01-08. Found by seed 60, with a draft that had reshuffled its run.

A group is the source of one transfer at a time. A deletion had sealed this one, so the claim was only queued, and the
rule looked at the claim's own seal alone. The primary lost 78% of its packets, and still had the group 3.5 s later. The
rule now looks at the group's seal, whichever transfer made it. Test:
`TestPrimaryThatCompletesNoRoundHoldsUpNoClaimThatIsQueuedBehindAMove`.
