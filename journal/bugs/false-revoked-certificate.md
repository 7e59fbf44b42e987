# A client that met a revoked member was told that its own certificate was revoked

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** After members had been replaced and revoked, a Go client's error said "the client's certificate has
  been revoked; make a new one". Its certificate was good. If most of the members that it knew were revoked and still
  answered, its calls ended with `ErrRejected`.
- **Cause.** One error stood for both a member's refusal of the client's key, and the client's refusal of the member's.
  `trust.Rejection` took it for the first.
- **Fix.** The second has its own words, and is no rejection (`auth/trust/rejection.go`). Such a member now counts like
  one that does not answer, and the error of a call that times out says that its certificate is revoked.
- **Cost.** A call or a command that reaches only revoked members waits, where it failed at once with the wrong reason.
- **Test.** `TestClientThatDialsARevokedMemberIsNotToldThatItIsRevoked`, in `./internal/auth/trust`.
