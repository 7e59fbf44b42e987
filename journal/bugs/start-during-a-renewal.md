# `Dial` failed in the middle of a renewal

Date: 2027-01-09. Found by an independent test of the clients, once.

- **How it showed.** `tso.Dial` failed with "private key does not match public key" while `tso cert` renewed its files.
- **Cause.** The key is replaced before the certificate. A running process keeps its old pair meanwhile, but a new one
  has none.
- **Fix.** The first read waits for up to a second for the two to match.
- **Cost.** A key that really is the wrong one is reported a second later.
- **Test.** `TestLoadWaitsForTheSecondFileOfARenewal`.
