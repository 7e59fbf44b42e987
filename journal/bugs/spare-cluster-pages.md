# A spare cluster pages while an agent knows it

Date: 2027-01-10. Found by the test by the manual. It was AD11 in the known issues.

- **How it showed.** `TsoRefusing` fired at 100% on an empty cluster that an idle agent had as a cell.
- **Cause,** by reading. The agent keeps asking it, and each answer counts as a refusal.
- **Fix.** The alert leaves out a store that has had no groups for a day. To leave out every empty store would silence one that has lost its disks.
- **Tests.** `TestSpareClusterThatAnAgentKnowsPagesNobody`, and a case of both kinds in `alerts_test.yml`.
