# One missing file made `tso cert` start a second authority, or overwrite the first

Date: 2027-01-09. Found by an independent test that followed other systems' public reports (FD6, FD6b), and one of the
operator's tools (TO3).

- **How it showed.** With the authority put away, a renewal made another and exited 0. The processes took up the new
  certificates, and locked every client out. With only its certificate missing, its key was overwritten. With the
  directory's `revoked.crt` missing, each holder's copy was emptied.
- **Cause.** A missing file was taken for a first run.
- **Fix.** An authority is made only where nothing shows an earlier one, or under `--new-authority`, and never over a
  key. Its key is written last, so a first run that is killed can be repeated. A holder's `revoked.crt` only grows.
- **Cost.** To replace an authority in the same directory takes the flag.
- **Tests.** `TestNoMissingFileMakesASecondAuthorityOrCostsTheFirstItsKey`, `TestAFirstRunThatWasKilledCanBeRepeated`,
  `TestAHolderKeepsRevocationsThatTheRegisterHasLost`.
