# After 16 revocations, each further one voided the tickets in use

Date: 2027-01-09. Found by an independent test under stress (SX3).

- **How it showed.** Go clients stalled for 1 to 3.6 s at each revocation of a server's key.
- **Cause.** A full keyring dropped the retired secrets whose grace ended last, which were the ones in use.
- **Fix.** It drops first those whose use ends first.
- **Cost.** None.
- **Test.** `TestTicketsKeepTheirGraceHoweverManyKeysWereRevokedBefore`.
