# A wrong clock shut a process out under TLS

Date: 2027-01-06. Found by an independent tester. No design can fix it for a clock past the certificates' expiry.

- **How it showed.** One member of four was dead, and another's wall clock was two days slow, or two years fast. Under
  TLS nobody was served until the clock was mended. A dead battery is enough.
- **Cause.** Each machine judges a certificate's dates by its own clock, and `tso cert` made them valid from one day
  before their issue.
- **Fix,** for a slow clock. They are valid from 1970. The date protected nothing, since no key exists before it is made.
- **Cost.** None. Certificates that were made earlier, or by an outside authority, keep their dates.
- **What no design can fix.** A process with a fast clock sees just what it would if every certificate had expired, and
  its peers were thieves with old keys. To take the time from those peers would end expiry altogether.
- **Tests,** in `./internal/auth/trust`: `TestCertificateIsAcceptedThoughTheClockIsYearsBehind`, and
  `TestCertificateIsAcceptedThoughTheClockIsYearsAhead`, which is expected to fail.
