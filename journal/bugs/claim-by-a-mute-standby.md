# A standby that nobody heard took groups from a working primary

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 954002523` at c967ba44. Service had returned after a restart, and was lost
  again 8 s after the last fault. The judge demands that it return to stay. The call that failed had waited 3.4 s.
- **Cause.** One server received everything, but only the store received anything from it. A standby had rightly claimed
  its groups. Then a new client, whose datagrams did not reach the new primary, turned to the standbys. The mute server
  forwarded the requests, got no reply, and claimed the groups back, though it could answer no client. Every such client
  would have stopped the group's service for all the others.
- **Fix.** A client sets the flag *unheard* on a request to a server from which it has had no reply for 5 s, and a
  standby claims no group for such a request (`core/server/claim.go`). A claim has always taken two requests, and the
  standby acknowledges the first, so a standby that clients hear claims as soon as before.
- **Cost.** One more flag in the datagram protocol, and one more field in a forwarded request. A client that never sets
  the flag is treated as before. A standby that fell mute in the last 5 s can still claim, and so can a server outside
  the group, which goes by a single request.
- **Test.** `TestStandbyThatNoClientHearsClaimsNoGroup`.
