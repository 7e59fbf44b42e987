# The leader sends more than a link queues

Date: 2027-01-10. Found by the review of release 0.4.0. **Open:** it is RV6 in the known issues. Worse bugs took the
time.

- **How it showed.** By reading. The simulator then showed 10 MiB on their way to one follower. The dropping and its
  cost were not observed.
- **Cause,** by reading. Raft may have 256 MiB in flight, and a link queues 8 MiB.
- **A possible fix,** not made. Set Raft's `MaxInflightBytes`.
- **Test,** marked as expected to fail. `TestLeaderSendsASlowFollowerNoMoreThanALinkQueues`.
