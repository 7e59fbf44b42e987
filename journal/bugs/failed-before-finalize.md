# A disk that failed before an upgrade was finalized was never recorded

Date: 2027-01-09. Found by an independent test of the [vote from memory](../decisions/diskless-voter.md) (with YD3).

- **How it showed.** A disk hung at cluster version 3. After `tso upgrade finalize`, its member still did not vote from memory.
- **Cause.** The member went by the version in its own catalog, which waited for the disk.
- **Fix.** Heartbeats say whether the cluster's version allows a diskless member.
- **Cost.** One field in the heartbeat, at cluster version 4.
- **Test.** `TestDiskThatFailedBeforeTheUpgradeWasFinalizedStopsNoFailover`.
