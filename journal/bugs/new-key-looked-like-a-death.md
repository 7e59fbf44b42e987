# A link's new key looked like its server's death

Date: 2027-01-09. Found by an independent review of the code (V3).

- **How it showed.** Under TLS, a stall of 15 ms cost a server its groups if it met the replacement of its links' keys.
- **Cause.** A server gets a new key by closing the link and dialing again. Members took any closed link for a death,
  and then bore only 12.5 ms of silence.
- **Fix.** A process that closes a link for a new key, or because the link is idle, first sends an empty frame that says
  so. The receiver then reports no hang-up.
- **Cost.** A death before the new link's first message is noticed after a lease, like a loss of power. A member of
  0.2.0 ignores the frame.
- **Test.** `TestPeerThatClosesItsLinkIsReportedAfterItsMessages`, on real sockets. It replaces a scenario that stood in
  for a new key by reporting a hang-up to the members, which is the step that no longer happens.
