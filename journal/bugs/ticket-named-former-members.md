# A client under TLS sought a second member among former ones

Date: 2027-01-09. Found by an independent test of the clients (CC1).

- **How it showed.** Six members were replaced under running agents, and two of the new ones then died. Four agents of 30
  waited 10 to 22 s, and some idle Go clients over 50 s.
- **Cause.** A reply names three members, which is one of every majority. But two must vouch for a ticket. Only the
  ticket names all the members, and it could be an hour old. Release 0.2.0 made do with one member's word.
- **Fix.** A client that hears of a change of members renews its ticket within 30 s, or at once if it needs a voucher.
- **Not chosen.** To collect all the members from replies. Each names three by chance, so that has no bound in time.
- **Cost.** Each client that is in use or polls fetches a ticket after a change of members.
- **Test.** `TestClientsUnderTLSOutliveAZoneAfterEveryMemberWasReplaced`, which failed in two runs of four without the fix.
