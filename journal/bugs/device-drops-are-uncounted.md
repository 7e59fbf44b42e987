# A full device queue is counted nowhere

Date: 2027-01-10. Found by the review of release 0.4.0. **Open:** it is RV5 in the known issues. Worse bugs took the
time.

- **How it showed.** The kernel counted 4,021 dropped datagrams, and `tso_datagrams_unsent_total` stayed at 0.
- **Cause,** by reading. Linux hides `ENOBUFS` from a UDP sender that has not set `IP_RECVERR`.
- **A possible fix,** not made. Export `SndbufErrors`.
- **Test,** marked as expected to fail. `TestDatagramsThatAFullDeviceQueueDropsAreCounted`.
