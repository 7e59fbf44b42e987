# TiKV's clients kept to a member whose full disk had left its routes behind

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** One disk of four filled. Later a tenant was created, or a group's servers were replaced, and then
  another member died. TiKV's clients, new or running, were not served for as long as the tester watched, up to 37 s.
  Other callers were.
- **Cause.** TiKV's client keeps to the first member that gives it routes. A member sent it away only if a healthy
  majority could do without that member, and with one member full and one dead there was none.
- **Fix.** A member that cannot save also sends the client away if a proven member has applied more of the log
  (`Ailing` in `core/store/health.go`). So one with the latest routes always keeps its clients.
- **Cost.** In that state, a TiKV client that reaches only the full member, or is given only its URL, gets no routes, even
  if that member's are still right. That was already so while the others were a healthy majority.
- **Test.** `TestMemberWhoseFullDiskLacksATenantSendsTiKVsClientToAnother`, in `internal/lab/sim`.
- **Attacked.** An independent tester found that the first version passed over members that were ahead and full too:
  `TestMemberThatLacksATenantSendsTiKVsClientToAnotherThoughEveryDiskIsFull`.
- **Open.** The same tester showed the cost with one URL. `TestAilingMemberTellsANewClientOfTheOthers`, in
  `internal/api/pd`, is expected to fail. The member could name another as the leader, but that one may be out of the
  client's reach. It has not been tried. By reading, the client takes a list of members only from an answer that names a
  leader, and its constructor then asks no other. So if an ailing member accepted all new clients, one with every URL
  could no longer start with the name of a tenant that this member lacks.
