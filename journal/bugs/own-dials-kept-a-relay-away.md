# A client's own dials kept its one server from becoming its relay

Date: 2027-01-08. Found by `TestIslandThatIsFarFromTheStoreGetsItsTurn` under seed 2, at c051366f.

- **How it showed.** A client could reach one server, and did not ask it for a waiting tenant for over 6 s. So that server
  did not claim the tenant's group, and the call was late.
- **Cause.** The server had lapsed as the relay while it was the primary itself. The only server in reach becomes the
  relay again, but not while an outage seems to be ending. Starved tenants kept dialling the server, and each of its next
  datagrams counted as the return of a silent process.
- **Fix.** That doubt lasts for 3 s from the first of a run of returns, and no longer from the last. See
  `noteOnlyServerInReach` in `core/client/relay.go`.
- **Gain.** That seed's longest wait is 4.8 s. Of 19 others, two fell from 5.9 to 4.9 s, and none rose.
