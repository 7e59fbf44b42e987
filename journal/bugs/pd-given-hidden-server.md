# TiKV's client was given its hidden server again

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With a server hidden, and the client's member silent 5.5 s later, the client waited 12 s. A caller
  that made one call every 12 s was never served. While successors failed in turn, the client was given one hidden
  server after another, for 13 s.
- **Cause.** The first lookup after a failure named the same server, and later ones guessed.
- **Fix.** Routine lookups keep a beat of 60 s, so one off the beat means that the client has lost its server. The
  member then names itself, and forwards until the next routine lookup. It names a server sooner if it is busy, or has
  had no answer for 5 s from a group that kept its primary.
- **What failed.** A detour of only 4 s. Its end failed calls just after a recovery, and could lead to a hidden server.
- **Cost.** After each lost server, its clients are on a member for up to a minute, within the member's budget, and one
  more batch may fail. A client that has changed member may take one needless detour, until its beat is known.
- **Test.** `TestLateServersAreHiddenAndThenTheMemberFallsSilent`, `TestLateAQuietCallerGetsRoundAHiddenPrimary` and
  `TestALookupOffTheBeatIsGivenTheDetour`.
- **What is left.** A client that has just had a detour for the loss of its member is given servers in turn for 10 s,
  so that a lost zone's clients leave the store. If its new member falls silent then, it can take 12 s.
- **What no design can fix.** The client looks up 3, 6, 9 and 12 s after it loses its server, each time at one member,
  which it leaves only 3 to 6 s after that falls silent. With the server hidden at 0 s, the member at 2.8 s and the next
  at 8.5 s, no live process hears a lookup before 12 s: `TestLateTwoMembersFallSilentInTurn`.

This supersedes the run of lookups in [any-server.md](../decisions/any-server.md), and the end of [pd-slack.md](../decisions/pd-slack.md).
