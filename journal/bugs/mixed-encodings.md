# A certificate that was appended in UTF-16 was not revoked

Date: 2027-01-09. Found by an independent test of the operator's tools (NO3).

- **How it showed.** A certificate was appended to `revoked.crt` as Windows PowerShell does it. Every process started
  without a word, and served that key.
- **Cause.** The file's first bytes chose one encoding for all of it, and PEM skips what it cannot read.
- **Fix.** A file is refused, with the reason, if it has more blocks without its zero bytes than as it was decoded.
- **Cost.** None.
- **Test.** `TestACertificateInASecondEncodingIsNotOverlooked`.
