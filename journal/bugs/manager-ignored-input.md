# `--manage` ignored a misspelt header, and chunks in HTTP/1.0

Date: 2027-01-10. Found by the test of clients and connectors (CN9), and a lead from the test of the field.

- **How it showed.** A delete with `tso_cluster` naming another cluster was carried out. An HTTP/1.0 PUT with chunks got
  201, and dropped its `above`.
- **Cause.** The added routes skipped `checkHeaders`. In HTTP/1.0, net/http removes the header `Transfer-Encoding`, and
  reports no body.
- **Fix.** Every added route checks the headers. A PUT in HTTP/1.0 needs `Content-Length`, as RFC 1945 says.
- **Cost.** A PUT in HTTP/1.0 with neither body nor length, which worked, now gets 400: the handler cannot tell it from
  one with chunks.
- **Tests.** `TestBadInputIsRefusedWithItsCauseAndChangesNothing`.
