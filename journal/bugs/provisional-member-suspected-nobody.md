# A member that had withdrawn suspected no server

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full, and its member had
  [withdrawn and caught up](full-disk-and-later-servers.md). The servers were then cut off from a second member, and
  a primary died. It was never replaced, though the store could commit. Before members withdrew, that took 38 ms.
- **Cause.** A revocation begins when three members of four suspect a server. One that hears no server suspects none, and
  a provisional member judged no server at all. That left two.
- **Fix.** A provisional member seconds the suspicions of the others: it lists each of their suspects that it does not
  itself find ready and on time (`secondedSuspects` in `core/store/provisional.go`). It has no suspects of its own, since
  its catalog does not follow revocations, and it would list a dead server for ever.
- **Why it is safe.** A suspicion only begins a revocation, and the models let one begin at any time. A successor is named
  once a majority has *released* the server, and a provisional member still releases none.
- **Cost.** Where its word is needed, a failover takes one more message. It does not second the suspicion of a server that
  is ready, and only does worse than the others.
- **Test.** `TestDeadPrimaryIsReplacedThoughOneMemberIsProvisionalAndAnotherHearsNoServer`, in `internal/lab/sim`.
