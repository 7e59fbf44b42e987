# A call to members that were all paused never gave up

Date: 2027-01-09. Found by an independent test of the operator's tools.

- **How it showed.** A client of package `admin` that was in use waited out its context, with no `ErrUnreachable`.
- **Cause.** That error needed a failure from every address, and a paused process keeps its connections.
- **Fix.** A call that has taken 3 s also asks each member for its position. 9 s of silence count as a failure.
- **Cost.** One short call to each member every 3 s, while a command waits.
- **Test.** `TestPausedMembersAreUnreachableToAClientInUse`.
