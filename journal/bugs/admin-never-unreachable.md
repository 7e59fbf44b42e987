# A call of `admin` never gave up once one member had answered

A lead of the test of the operator's tools, in 0.4.0.

**How it showed.** The documents promise `ErrUnreachable` once no address has answered as a member for 3 s. If the last
member died during a call that it had answered, the call ran until its context ended.

**Cause.** The call kept a flag for "some member has answered", which nothing cleared.

**Fix.** It keeps the time of the last such answer. `Bounds` had the opposite mistake: a member's refusal did not count as a
member's, so a store without a leader was called unreachable. The commands of `tso` still wait out a blackout that begins
while they run, since `--timeout` is their limit.

**Cost.** A program's call fails in a blackout of over 3 s, as one that began during the blackout always did.

**Test.** `TestCallGivesUpInABlackoutThoughAMemberHasAnsweredIt`.
