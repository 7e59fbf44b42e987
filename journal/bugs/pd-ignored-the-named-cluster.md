# PD's services ignored the cluster that a call's metadata named

Date: 2027-01-10. A lead of the test of clients and connectors, which its second test ran (TL10).

- **How it showed.** A stream with `tso-cluster` set to another ID got timestamps, and `GetMembers` gave it this cluster's ID to keep.
  So a load balancer's header did not guard TiKV's client, as it does every other caller.
- **Cause.** These services read only the ID in PD's own header, which the client copies from its first answer.
- **Fix.** Every request that they make names the metadata's cluster, and a member refuses discovery for another. This also gives TiKV's
  client a way to name its cluster as it starts, which narrows I4.
- **The same elsewhere.** `ReserveStream` let a request's field override the metadata. It now refuses two names, as `Reserve` does.
- **Cost.** One lookup of metadata for each request.
- **Test.** `TestPDsServicesServeNoCallerWhoseMetadataNamesAnotherCluster`, `TestAStreamServesNoRequestWhoseFieldAndMetadataNameDifferentClusters`.
