# A full device queue was counted nowhere

Date: 2027-01-10. Found by the review of release 0.4.0 (RV5).

- **How it showed.** The kernel counted 4,021 dropped datagrams, and `tso_datagrams_unsent_total` stayed at 0.
- **Cause.** Linux hides `ENOBUFS` from a UDP sender that has not set `IP_RECVERR`.
- **Fix.** The kernel's `SndbufErrors` count as `ENOBUFS`, in the metric, the log and the status. `IP_RECVERR` would also bring ICMP errors
  into every read and send.
- **Cost.** Two small files are read at each scrape, and twice in 10 s. The count includes other programs in the same network namespace.
- **Test.** `TestDatagramsThatAFullDeviceQueueDropsAreCounted`.
