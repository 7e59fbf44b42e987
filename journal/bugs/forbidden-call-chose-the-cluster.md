# A forbidden call chose a starting client's cluster

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One of a Go client's four addresses had passed to another cluster with the same authority. One of
  its first calls was for a tenant that its certificate did not cover. 4 of 40 such clients went over, and an hour back.
- **Cause.** A member refuses a forbidden request before it looks at the cluster that the request names. That reply
  shared a datagram with others, and so carried the member's ID. The client took any reply but "wrong cluster" as proof.
- **Fix.** A reply that any cluster would give does not choose the cluster.
- **Cost.** None.
- **Test.** `TestForbiddenCallDoesNotChooseTheCluster`.
