# Under TLS, a member that restarts beside a cut link stops a bare majority

Date: 2027-01-09. Found by an independent test of real processes, also in 0.2.0. It is **open**, as known issue DC2.

- **How it showed.** One member of four was down, and the link between two others was cut. The store served by a detour,
  until one of those two restarted. Nobody was then served until the link was mended. Without TLS it took 3.5 s.
- **Cause.** A starting process takes no peer's message until a majority has said which keys are revoked. Those lists come
  only on direct links.
- **Why it is not fixed.** The one member that it hears may be a thief, who could make up any list that it passed on. A fix
  needs lists that are signed and shown to be fresh, or a TLS link that is relayed. Either is a new protocol.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestStartingMemberTakesPartThoughItReachesItsMajorityOnlyByADetour` is expected to fail. It must not be mended
  by believing one member: a fix would also give the keyring the relayed list.
