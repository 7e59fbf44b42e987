# The only server in reach never served if it kept pausing

Date: 2027-01-10. Found by the test of servers and members (CO6). R56, from the simulator, had the second cause.

- **How it showed.** The server paused for 0.3 s in every 0.8. A call failed after 30 s, with 41 failovers meanwhile. In
  R56, a member's restores made a standby register again and again, and a hidden primary kept its group.
- **Causes.** `silentAt` dismissed even a server that led nothing after 250 ms. A server forgot the primary's silence with each
  incarnation, and with each lapse of 0.7 s in its own grants. And a server outside the group claimed only if it saw one
  request go unserved for 0.7 s, which regular pauses could always prevent.
- **Fix.** Members bear 0.9 s of silence from a server that leads nothing, and keep groups from it as if it had failed.
  A silence outlasts the claimant's lapses and incarnations, whose time is left out of it. After 3 s of a group's
  outage, a server outside it claims as a standby would. At cluster version 6 a failover also keeps the claimant in the group,
  if both standbys have been claimed from. See [the decision](../decisions/sick-and-resting-servers.md).
- **Cost.** A silent server with no group is shown as live for up to 0.9 s. One whose process has died is not.
- **Test.** `TestOnlyServerInReachServesThoughItKeepsPausing`,
  `TestOnlyServerInReachServesAgainAndAgainHoweverLongItsPausesAre`,
  `TestOnlyServerInReachStaysInItsGroupThoughItKeepsFailing` and
  `TestHiddenPrimaryLosesItsGroupThoughRestoresMakeItsStandbyRegisterAnew`.
- **What stays,** under P65. With pauses of 0.8 and 1.5 s that take 45% of the time, 2 runs of 120 had one late call among their eight (seeds 22 and 17).
  The client had backed off, and sent that server nothing for up to 5 s.
