# An odd store's restart waits for a member that has started on a full disk

Date: 2027-01-07. Found by an independent tester. **Open.**

- **How it shows.** A store had three members and `--strict`, or was odd in the middle of a replacement. One disk filled,
  and its member was restarted. Then a member with a good disk was restarted, and all service stopped until the disk had
  room. The tester watched for 22 s. A blackout can do the same, if a good member starts 2 s after the others.
- **Cause,** from reading the code. Such a restart waits until it has seen enough members in its era (`hasNoMore` in
  `core/store/enough.go`). A member that is still saving the log that it joined with has no Raft node, so it never enters
  that era (`followIntoEra` in `core/store/eras.go`).
- **Left to try.** That member could note and announce the era in memory, as a running member with a full disk does.
  Order depends on that rule, so it needs a model first. It has not been tried.
- **Test.** `TestStoreOfThreeRestartsThoughAMemberThatHasStartedCannotSave`, in `internal/lab/sim`, is expected to fail.

What was left of this ended with [the vacant seat](../decisions/vacant-seat.md): no two members are a majority now.
