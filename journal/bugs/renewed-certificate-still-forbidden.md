# A tenant stayed forbidden after the certificate was renewed to cover it

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A tenant was added to a client's certificate. A running agent still answered 403 for it 220 s later.
- **Cause.** A ticket or a stream keeps the tenants of the certificate that it began with, and nothing replaced them early.
- **Fix.** When a call is forbidden, the client looks at its certificate. If that has changed and now covers the tenant,
  the client replaces its ticket and its streams, at most once in 2 s, and asks again.
- **Cost.** Those handshakes. The files are read once a second, so a call in the first second can still be forbidden.
- **Test.** `TestRunningClientIsServedForATenantThatItsRenewedCertificateAdds`.
- **Attacked.** An independent tester saw a busy stream take up to 4.2 s, since a reply could put off its end. None can now.
- **Attacked again.** The fix missed `WithTLS`, whose tenant was still forbidden 37 s after the renewal. The client now
  notes the tenants of each certificate that `GetClientCertificate` gives (`auth/trust/supplier.go`). After a forbidden
  call it repeats the last handshake's request, at most once a second. That request's context has ended, so a function
  that needs it shows its renewal only at the next handshake. Test:
  `TestRunningClientIsServedForATenantThatItsProgramsNewCertificateAdds`.
