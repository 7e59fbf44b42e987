# A member with a full disk suspected no server that registered later

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full, and one server was cut off from a second member, so the full member
  [stayed proven](withdrawal-miscounted-servers.md). Another server restarted and led groups. Then all servers but
  the first died. The restarted one was never replaced, though the store could commit.
- **Cause.** A revocation begins when three members of four suspect a server. The second member heard no server, so it
  suspected none. The full member judged only the servers in its old catalog. That left two.
- **Fix.** While its save is stuck, a serving member seconds the others' suspicions of servers that its catalog lacks,
  [as a provisional member does](provisional-member-suspected-nobody.md) (`unknownSuspects` in
  `core/store/provisional.go`). It heeds only members that can save, so two full ones cannot keep a suspicion alive.
- **Why it is safe.** A suspicion only begins a revocation, and the models let one begin at any time. The member releases
  no server that it did not release before.
- **Cost.** Where its word is needed, a failover takes one more message. Nothing changes while the disks save.
- **Test.** `TestDeadPrimaryIsReplacedThoughAFullMemberDoesNotKnowItAndAnotherHearsNoServer`, in `internal/lab/sim`.
