# One slow member holds sealed tenants for 2 s

Date: 2027-01-10. Found by the review of release 0.4.0. **Open:** it is RV3 in the known issues. Worse bugs took the
time.

- **How it showed.** In the simulator one follower granted at once, but took 2 s over proposals. A handover then cost
  callers 1.3 to 2.0 s.
- **Cause,** by reading. `confirmSeals` sends its word only to the upstream member, and repeats it there.
- **A possible fix,** not made. Send the first repeat to every member.
- **Test,** marked as expected to fail. `TestHandoverWaitsForNoSingleSlowMember`.
