# Two removals of running servers got no refusal

Date: 2027-01-09. Found by a test of other systems' reported failures (FD5).

- **How it showed.** Two `tso server remove` at once both waited out their timeouts.
- **Cause.** The leader kept one timer, which each command started again.
- **Fix.** It keeps one for each command.
- **Cost.** None.
- **Test.** `TestRemovalsOfRunningServersAtOnceAreAllRefused`.
