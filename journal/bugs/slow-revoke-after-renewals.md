# `tso cert revoke` grew slower with every renewal

Date: 2027-01-09. Found by an independent test of revocation.

- **How it showed.** With about 200 keys issued, the command took 5 to 14 s, where it had taken 0.3 s.
- **Cause.** It rewrote a holder's `revoked.crt` for every certificate that the holder had ever had, and did all that
  again for each key that it revoked. The cluster refused the keys by then.
- **Fix.** `Register.AddRevoked` takes all the keys at once, and visits each holder once. To revoke a name's 20 keys,
  beside a holder with 200, took 0.45 s against 9.0 s, in one run each on a busy machine.
- **Cost.** None. The time still grows with the number of holders, since each has a file.
- **Test.** `TestARevocationVisitsAHolderOnceHoweverOftenItWasRenewed`, in `internal/auth/trust`.
