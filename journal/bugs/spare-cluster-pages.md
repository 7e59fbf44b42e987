# A spare cluster pages while an agent knows it

Date: 2027-01-10. Found by the test by the manual. **Open:** it is AD11 in the known issues. Worse bugs took the time.

- **How it showed.** `TsoRefusing` fired at 100% on an empty cluster that an idle agent had as a cell.
- **Cause,** by reading. The agent keeps asking it, and each answer counts as a refusal.
- **A possible fix,** not made. Leave out stores without groups.
- **Test,** marked as expected to fail. `TestSpareClusterThatAnAgentKnowsPagesNobody`.
