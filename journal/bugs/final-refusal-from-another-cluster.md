# Another cluster's refusal stopped an HTTP caller for good

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A dead server's address passed to another cluster, which used TLS or advertised another host name.
  The Python example named its cluster, but got 403, and so did every later call.
- **Cause.** A process checked the certificate and the `Host` header before the cluster that the request named. The
  example kept its server after a rejection, and took one address's rejection for everybody's as it chose its cluster.
- **Fix.** A client's call that is not allowed gets a retryable refusal if it names another cluster, in the query, a
  header or gRPC's metadata. So does a wrong `Host`, if the request names any cluster, since an old name can also lead
  to a server of the same one. The example leaves an address that rejects it, and gives up its choice only if most do.
- **Cost.** A caller that names its cluster, and uses a name that `--http-host` lacks, retries until its deadline. The
  message says why. A caller without a certificate can test a guess at the cluster's ID, which is no secret.
- **Tests.** `TestClusterUnderTLSGivesAnothersCallerARetryableRefusal`,
  `TestServerThatIsReachedByADeadOnesNameGivesARetryableRefusal`, `TestPythonClientLeavesAnAddressThatRejectsIt`.
- **Still open.** A gRPC caller that names its cluster only in the message's field is still denied, since a process
  reads no message of a caller that it does not allow. Left to try: read one small message, within the limits on such a
  connection. `TestClusterUnderTLSGivesARetryableRefusalThoughOnlyTheMessageNamesAnother` is expected to fail.
