# A renewal emptied a list of revocations that it could not read

Date: 2027-01-09. Found by an independent test of the fixes to commands (AC7).

- **How it showed.** A holder's `revoked.crt` mixed two encodings. `tso cert` exited 0, and left no key in it.
- **Cause.** A damaged file was replaced, so that its holder could start.
- **Fix.** The command fails, and names the file.
- **Cost.** The operator must mend or remove it.
- **Test.** `TestARenewalLeavesAHoldersDamagedRevocationsAlone`.
