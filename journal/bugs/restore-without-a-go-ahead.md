# Older callers could still restore without a go-ahead

Date: 2027-01-10. Left by [an earlier fix](undecided-look.md), and listed as KN7 by the review of the known issues.

- **How it showed.** By reading, and in a unit test: a call without `awaits_go_ahead` restored after the store's own wait, whatever had
  become of its caller.
- **Cause.** That path was kept for the command of release 0.3.0, and its twin for members of that release.
- **Fix.** Both paths are deleted. Such a call is refused, and so is a restore into such a member. `spec/goahead.pml` already models the rule that is left.
- **Left.** An entry that has been proposed can commit after the command has failed. No protocol closes that gap, and the command says so.
- **Cost.** A break for the command of 0.3.0, and for gRPC callers that did not follow the reference of 0.4.0.
- **Test.** `TestRestoreTakesNoEffectForACallerThatGivesNoGoAhead`. It replaces a test of the deleted path, which demanded less.
