# Several members sent their copies over one thin link

Date: 2027-01-09. Found by the outside check's episode `thin-link` (O270).

- **How it showed.** A member and a server that shared 100 KB a second had not fetched 60,000 tenants after 40 s.
- **Cause.** The kernel ended a connection after 1 s without an acknowledgement, which a congested link soon brings, and
  the copy began again. The receiver also asked another member before the first had connected, and at each pause of 1 s.
- **Fix.** A connection bears 6 s while a large message is on its way. A receiver keeps to the member that has begun to
  send. No member sends a second copy of a large log within 2 s of the first. The leader sends no Raft messages to a member
  that is still joining: they took a tenth of the link.
- **Cost.** If a cut meets a large message, that link can stay silent for about 3 s after the cut ends. If the sender of a
  large message dies, its receiver waits 2 s, and not 1 s, before it asks another.
- **Tests.** `TestALogOnACongestedLinkIsSentOnce`, `TestLinkBearsALongerStallOnlyWhileALargeMessageIsOnItsWay`.
- **Still open.** The episode still fails with six members under TLS. In the last two runs the server was in time, but
  the member got two copies. Probes and callers' traffic take about half of the link.
