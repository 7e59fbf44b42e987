# A client forgot the IPs that it knew while DNS was down

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** With DNS down, a Go client under TLS stopped when its ticket expired. One whose UDP was blocked
  could not turn to streams.
- **Cause.** Only datagrams used the client's resolver. Tickets and streams looked the name up at every dial.
- **Fix.** Both ask the resolver first. If DNS fails, or takes over 200 ms, they dial the IP that is known. `Dial` looks
  up all the members at once.
- **Cost.** A dial by name may make two lookups.
- **Test.** `TestLateAClientOutlivesItsTicketWhileDNSIsDown`, `TestLateAClientTurnsToStreamsWhileDNSIsDown`.
- **Fixed later.** A new client was [slow if its first name server was silent](silent-name-server.md).
- **Attacked.** An independent check killed a primary while DNS was down. A client that had used only that server was
  not served, since it had never looked up the standbys. A client now looks up every server of a route that the store
  gives it, which costs up to two more lookups for a new route: `TestLateAClientOutlivesItsPrimaryWhileDNSIsDown`. A
  server that joins a group during the outage was [mended later](client-stops-on-stale-dns.md).
