# A stale status denied a tenant that exists

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One member's disk was full, so it lagged. The operator reached only that member, or was 150 ms from
  all of them under TLS. `tso tenant show 42` said that there was no such tenant, and `tso tenant list` left it out
  without a word.
- **Cause.** A command takes any member's status if the leader has not answered in 1 s. Only `tso status` said so. And
  from far away, the handshakes alone took that second.
- **Fix.** Such a status is marked `unconfirmed`. No `show` then claims that a thing does not exist, and every `show` and
  `list` says on standard error whose knowledge it prints. They still print it, since operators need it most when the
  store is broken. If the member's own answer was slow too, the command asks the leader again, and waits longer.
- **Cost.** A far operator's command takes one more call. If that fails too, the command takes about three times as long.
- **Attacked.** Another tester found that `tso upgrade status` still gave a stale version without the warning. It now warns.
- **Test.** `TestEveryViewSaysWhenNoLeaderHasConfirmedIt`,
  `TestStatusWithoutTheLeaderDeniesNoTenant` and `TestStatusIsTheLeadersThoughItIsFarAway`.
