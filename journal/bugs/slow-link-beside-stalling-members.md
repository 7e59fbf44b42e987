# A primary behind a slow link kept its groups if the members stalled now and then

Date: 2027-01-10. Found by the outside check, in `ahead-slow-link` (KN17).

- **How it showed.** In 3 runs of 8 on two cores, a busy primary whose packets took 80 ms led for 2 to 3 s. With members
  that stall for 60 ms each second, the simulator's led for over 12 s.
- **Causes.** A busy server is excused for 3 s after it has been silent for 0.3 s. That was measured as a gap of 50 ms
  between its judgements, which any stall of the judging member makes too. And a delay that all share hid a quiet server's slow path
  for a moment. That counted as a recovery, so it earned its 3 s of grace again and again.
- **Fix.** Only a server's own absence, or a member's of 0.3 s, excuses a slow path. A slow server has recovered only after 0.4 s.
- **Cost.** It gets groups again 0.4 s later.
- **Test.** `TestPrimaryBehindASlowLinkLosesItsGroupsThoughTheMembersStallNowAndThen`.
