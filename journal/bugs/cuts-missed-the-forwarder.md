# The lab's cuts missed a member's forwarder, and never halved the store

Date: 2027-01-05. Found by the work on other fixes; by whom was not recorded.

- **How it showed.** In tests of real processes, a member that was cut off from every server still fetched timestamps
  for its HTTP callers. And no fault of `tso-lab chaos` was sure to leave two halves of an even store.
- **Cause.** The lab tells senders apart by their IPs. A member dials its peers from the IP that it listens on, but the
  client through which it [forwards](redirects-to-hidden-servers.md) let the kernel choose, and so passed for any
  other client. A firewall would have seen two IPs for such a member too.
- **Fix.** That client dials from the member's IP. Chaos has the faults `halve-store` and `halve-cluster`.
- **Cost.** A test that hides a server from the clients no longer hides it from the members' forwarders, which a real
  cut would not do either. With two more kinds of fault, a seed of chaos draws other episodes than before.
- **Tests.** `TestMemberForwardsRoundTheServersThatItIsCutOffFrom`, which also hides a primary and a standby from the
  forwarder, and `TestChaosWithTheStoreInHalves`.
