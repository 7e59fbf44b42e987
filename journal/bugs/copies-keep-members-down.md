# A member that fell behind was taken for blocked UDP, and the copies kept it behind

Date: 2027-01-10. Found by the test of overloads and sizes (LI2).

- **How it showed.** After a blackout, or a pause of the store for 2 s, six small members with 290 servers stayed at 100% of their CPU.
  `tso_peers_without_datagrams` stayed at about 6 on each server, though nothing blocked UDP.
- **Cause.** A datagram that the link had overtaken by 250 ms proved nothing, even if it had only waited in the member's own socket. So the member
  asked for copies, and hundreds of links then took the CPU from the reader of that socket.
- **Fix.** A process that is behind counts every datagram, and neither sends nor heeds a notice until a silence has lasted for 1 s
  (`core/fallback`). [The decision](../decisions/behind-is-not-blocked.md) has the figures and the costs.
- **The same mistake elsewhere.** A server that had answered a forwarded request waited for an answer to its reply. Its next datagram to that peer,
  however much later, brought a notice and a second of copies. Among 100 busy servers that was 30 to 230 notices a second. A reply now awaits nothing.
- **Tests.** `TestMemberThatHasFallenBehindDrawsNoLastingCopies` counts the copies in a model of the loop; without the fix, 17 of its 18 cases
  keep them. Also `TestMemberThatStaysBehindStillAnswersAServerWhoseUDPIsBlocked` and `TestServersThatSeldomForwardToEachOtherSendNoNotices`.
