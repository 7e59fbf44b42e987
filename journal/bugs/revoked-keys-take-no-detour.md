# Under TLS, a member that restarts beside a cut link stopped a bare majority

Date: 2027-01-09. Found by an independent test of real processes, also in 0.2.0 (DC2), and again by the check of clients'
records (RE1). Fixed on 2027-01-10.

- **How it showed.** A zone was down, and the link between two other members was cut. The store served by a detour,
  until one of those two restarted. Nobody was then served until the link was mended. Without TLS it took 3.5 s.
- **Cause.** A starting process takes no peer's message until a majority has said which keys are revoked. Those lists came
  only on direct links.
- **Fix.** A member that it does reach [relays a TLS connection](../decisions/relayed-hearing.md) to the others.
  The case of RE1 now has a longest wait of 2.8 s.
- **Cost.** A member that has waited 1 s for a majority dials each member that it hears, twice a second for each one that
  it does not. The relay must be of this release.
- **Tests.** `TestMembersRestartBesideACutLinkThoughAnotherIsDown`, on real processes,
  `TestStartingMemberTakesPartThoughItReachesItsMajorityOnlyByADetour`, and
  `TestThiefThatRelaysToItselfGainsNoAddressAndSilencesNobody`.
