# The advice after a revocation revoked an intermediate authority

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With certificates from an outside authority, `tso cert revoke tls.crt` said to append that file to
  `revoked.crt`. After the next restart of a member no new client was served, and after a second nobody was.
- **Cause.** The file also held the intermediate authority. The command revokes only the first certificate, but a
  process revokes all that are in `revoked.crt`.
- **Fix.** The command prints the one certificate to append, and the guide says to append no other. An authority in
  `revoked.crt` is still revoked, since an operator may mean that.
- **Cost.** None.
- **Test.** `TestAdviceAfterRevokingAChainNamesOnlyTheHoldersCertificate`.
