# A power cut emptied what `tso cert` had written

Date: 2027-01-08

- **How it showed.** A power cut soon after the command left the authority's key and every `revoked.crt` empty.
- **Cause.** Files were renamed into place without a sync, of either the file or its directory.
- **Fix.** Certificates, backups and a member's directory share package `durable`. The register is replaced whole,
  because a cut during an append could leave half a certificate, which no reader accepts.
- **Cost.** Two syncs for each file. One command writes the register once, however many holders it names.
- **Test.** `TestAPowerCutLosesNothingThatCertHasWritten`.
