# A test's server found the file of an earlier test's

Date: 2027-01-09. Found by CI.

- **How it showed.** `tso init` was refused, since a server remembered an advance in another cluster.
- **Cause.** A server that cannot write its directory falls back to one in `/var/tmp`, which every server reads. A later
  one drew the same port.
- **Fix.** A cluster of the lab removes its servers' files from there when it closes.
- **Cost.** None.
- **Test.** None of its own.
