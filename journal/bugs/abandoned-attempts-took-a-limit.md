# Abandoned attempts took a limited tenant's whole allowance

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A caller asked an agent or a member for 40,000 values at a time, under a limit of 10,000 a second,
  with the advised timeout of 1 s. After the first call it got nothing for 30 s.
- **Cause.** Both keep a request for 5 s, whatever becomes of its caller. So when the tenant had paid its debt, an
  abandoned attempt was served and charged, and the live one was refused again.
- **Fix.** A request ends with its caller if its tenant is being throttled. Any other still outlasts its caller: that
  keeps the search for a server going, and tells an agent that it is not ready.
- **Cost.** Each call of the Go client that waits looks up one more value in its context. A request on a stream has no
  deadline of its own, so it is kept until the stream ends; its caller does get that answer.
- **Test.** `TestAbandonedAttemptsDoNotTakeALimitedTenantsValues`.
- **Attacked.** An independent tester starved the tenant again on longer paths. The client forgot the throttling while
  each retry was under way, which was when the caller left. It now remembers: `TestTenantStaysHeldBackWhileItAsksAgain`.
  Values that were already on their way when the caller left were
  [a bug of their own](values-after-the-caller-left.md).
