# Small datagrams hid the loss of members' heartbeats

Date: 2027-01-09. Found by an independent test of paths that drop large datagrams (BC2).

- **How it showed.** Datagrams of over 540 bytes were dropped between members, and a zone was lost. The members that were
  left never heard each other again, and nothing failed over.
- **Cause.** Heartbeats grow in a failover. Bundles, receipts and notices of the membership still passed, and counted as
  proof that UDP works. So no heartbeat was copied to TCP.
- **Fix.** Between members, only a heartbeat is such proof.
- **Cost.** A member whose core stalls for 250 ms has its datagrams copied to TCP for a second, as a paused one always had.
- **Test.** `TestFailoverIsInTimeThoughHeartbeatsAreTooLargeForDatagrams`.
