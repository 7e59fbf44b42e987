# A drill kept calling the live cluster's drained servers

Date: 2027-01-09. Found by an independent test of the operator's tools (OP11).

- **How it showed.** About 16 packets a second reached each of them. No harm was seen.
- **Cause.** A drill kept the backup's drains, and members call every server that they have a record of.
- **Fix.** A drill drops the backup's servers.
- **Cost.** It does not rehearse drains, or the places of pinned groups.
- **Test.** `TestADrillHasNoRecordOfTheLiveServers`.
