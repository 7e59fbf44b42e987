# A client spent all its tokens on dead primaries

Date: 2027-01-10. Found as a lead of [the fleet that rested in step](resting-in-step-after-a-command.md).

- **How it showed.** Ten simulated clients waited only for servers of a lost zone. In 8 runs of 32 their last call ended 260 to 620 ms
  after the successors led.
- **Cause.** With no token saved, a wait of under 0.5 s brings no copy. So each token of the trickle went to a dead primary, and no
  reply could tell of the failover.
- **Fix.** While none is saved, a silent primary gives every other token to a standby that is not silent, for a copy. The client sends no
  more datagrams than before. The last call now ends within 3 ms, in 32 runs of 32.
- **Cost.** A primary that has only lost a datagram waits for one more token. The rule is off in an overload and on lossy paths, where
  that is likely.
- **Test.** `TestClientThatWaitsOnlyForManyDeadPrimariesSoonFindsTheirSuccessors`. Without the fix it fails under about a third of the seeds.
