# The HAProxy example left the 401st node unanswered

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With no fault, the 401st caller that kept its connection was never served.
- **Cause.** `maxconn 400`. Further connections wait in the kernel, and an idle one is kept for two minutes.
- **Fix.** `maxconn 9000`, which holds the 8,000 nodes that a cluster is built for.
- **Cost.** HAProxy needs some 18,100 open files, and refuses to start with fewer.
- **Test.** `TestHAProxyServesAThousandNodes`.
