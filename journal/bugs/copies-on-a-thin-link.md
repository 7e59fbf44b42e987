# Several members sent their copies over one thin link

Date: 2027-01-09. Found by the outside check's episode `thin-link` (O270). An independent check of clients' records
showed it again (RC10).

- **How it showed.** A member and a server that shared 100 KB a second had not fetched 60,000 tenants after 40 s.
- **Cause.** The kernel ended a connection after 1 s without an acknowledgement, which a congested link soon brings, and
  the copy began again. The receiver also asked another member before the first had connected, and at each pause of 1 s.
- **Fix.** A connection bears 6 s while a large message is on its way. A receiver keeps to the member that has begun to
  send. No member sends a second copy of a large log within 2 s of the first. The leader sends no Raft messages to a member
  that is still joining: they took a tenth of the link.
- **Cost.** If a cut meets a large message, that link can stay silent for about 3 s after the cut ends. If the sender of a
  large message dies, its receiver waits 2 s, and not 1 s, before it asks another.
- **Tests.** `TestALogOnACongestedLinkIsSentOnce`, `TestLinkBearsALongerStallOnlyWhileALargeMessageIsOnItsWay`.
- **A second fix.** The member still got two copies, since no sender knew of another's. Heartbeats now say to whom a member
  is sending, and no other sends meanwhile. Probes to and from that member pause too: they took a fifth of the link. The
  kernel holds 32 KB unsent, and not 128 KB, since a transfer of under 7 KB a second was cut by its write deadline.
  The rule that no other member sends [was undone](stuck-link-held-up-a-join.md).
  Test: `TestALogThatHasBegunToArriveIsSentOnceAndHasTheLinkToItself`.
- **Still open.** With six members under TLS, the member was ready after 33, 38 and 39.6 s, and once not within the 40 s.
  Callers' handshakes take much of the link, and a transfer that is cut begins again. Those runs had the undone rule.
