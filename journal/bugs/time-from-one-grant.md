# One member's grant could set timestamps behind real time

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Timestamps lagged by over 1 s for a moment after a member's clock had frozen. And one false grant,
  for a round far in the future, kept a server from ever taking the time again.
- **Cause.** A server took the store's time from whichever grant came last, unless its round was older than the last.
- **Fix.** It takes the latest of the times of the members that granted a round, since each errs early. It ignores a
  grant for a round that it has not begun. Values that prove 0.5 s too early, as after its own freeze, are taken again.
- **Cost.** One more round for those requests.
- **Tests.** `time_test.go` in `core/server`.
