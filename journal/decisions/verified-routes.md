# A client believes the store above any server

Date: 2027-01-05

- **Problem.** With a stolen server's key, one false redirect could mislead a client for good, even after the key was
  revoked.
- **Choice.** A client follows a server's route at once, but then asks the store about any address that the store has
  never named. The store's answer wins.
- **Deciding figure.** A client whose 40,000 tenants each moved twice asked the store 31 times. To verify every route
  would take 120,000 requests.

---

A client took any route whose position was later than its own. A review stole a server's key, and sent one redirect with
the last position that there is. That outlived the key's revocation: one client got timestamp 1 from an address that the thief kept, and others were never served again.

**Choice.** A client still follows a server's route at once. It then asks the store about each *address* that the store has never named to it, and about each
tenant that stays unserved for 5 s (`internal/core/client/verify.go`). A member gives a route that is earlier than the request's only after the leader has confirmed its catalog.
So the client can let the store's answer win, and the wire format is unchanged.

**The deciding figure.** A client of 60 servers, whose 40,000 tenants each moved twice, asked the store 31 times in all. It had asked once before.

| option | verdict |
|---|---|
| Any member's route wins | The review tried this. A member and a server that were both cut off kept a client between them, and it missed the 10 s (`TestStaleMemberDoesNotKeepAClientFromTheOthers`). |
| Verify every route | Reasoned only: it costs 120,000 requests in the test above, and a failover would send every client to the store. |
| A flag that asks for the leader's confirmation | Reasoned only: every verification would cost the leader a round of heartbeats. The position in the request already says when one is needed. |
| Use no address until it is verified | Reasoned only: a failover to a new server would wait for the store. |

Working through what the thief could do next found more. `verify_test.go` has a test for each, and all failed on the old client.

- It can plant thousands of routes, which would take minutes to verify. So one falsehood makes the client forget every position, and every use of an unverified address.
  An honest route that changes within a second of naming a new address looks the same, and costs some redirects.
- It can keep a request unanswered, and plant its route again afterwards. So only an address that a believed route names may name routes or forwarders.
- It can send a tenant to an honest server with a position that never comes, or mislead a standby, which never climbs to the store. Hence the 5 s.
- It can name itself as a very busy tenant's forwarder, which no route can verify. So a forwarder that the store has not named lapses in 5 to 10 s, not 5 to 15.
- It can give false addresses for the store, and so prevent all verifying. So a server's list only adds addresses, until a member replaces it.
- It can give a new forwarder another cluster's ID. So only the store's replies set that.

**What it costs.** An idle client is no longer quite silent. While it holds an unverified address, it asks the store about once a second until it is answered.

**A wrong guess.** We first verified a server's list of members after the same random second as an address. `TestNobodyNoticesTheStoreGrowShrinkAndBeReplaced`
then found clients that still listed removed members, so that list is verified at once.
