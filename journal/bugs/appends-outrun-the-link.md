# The leader sent more than a link queues

Date: 2027-01-10. Found by the review of release 0.4.0 (RV6).

- **How it showed.** By reading. The simulator then showed 10 MiB on their way to one follower. The dropping and its
  cost were not observed.
- **Cause.** Raft could have 256 MiB in flight, and a link queues 8 MiB.
- **Fix.** Raft's `MaxInflightBytes` is 4 MiB.
- **Cost.** A follower catches up by at most 4 MiB in a round trip. That was not timed.
- **Test.** `TestLeaderSendsASlowFollowerNoMoreThanALinkQueues`.
