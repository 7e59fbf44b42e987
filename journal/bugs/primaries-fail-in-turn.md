# A group never reached its one healthy server while other primaries failed in turn

Date: 2027-01-06. Found by an independent tester, and by the outside check.

- **How it showed.** Two of three servers reached only the store, and were restarted in turn every 0.5 s. A third of the
  groups passed between them, unserved, for as long as that lasted. The outside check's `successors` waited 10.8 s.
- **Cause.** The store passed the healthy server over. Since [the fix for revocation storms](revocation-storm.md) it
  did so if that server was full, and it had always done so if the leader did not hear it. A claim should have overruled
  the choice. But a claim needed 0.7 s of silence from one primary, and was dropped while that primary fell silent.
- **Fix.** A standby follows a group's outage across its primaries. After 1.5 s it makes an *urgent* claim, if the first
  successor has left it unanswered for 0.4 s, or a second has come (`core/server/claim.go`). The store holds no urgent
  claim back, and counts no failure against the primary for it. So the wait is bounded whatever the store prefers. The
  two cases now take 1.9 and 2.3 s on real processes.
- **Cost.** A sound successor may lose a group that it has just been given. Groups can gather on the server that clients
  reach, until the balancer spreads them. A claim has a new field, in messages and in the log.
- **Test.** `TestGroupsLeavePrimariesThatFailInTurnForTheOneHealthyServer`.
