# A member withdrew for its disk though one server needed it

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full, and one server was cut off from a second member. Another server
  restarted, and the full member [withdrew](full-disk-and-later-servers.md). When the two other servers died, nobody
  was served, though the first still reached three members.
- **Cause.** The member stays while another hears fewer servers than it does. But it counted only the servers in its old
  catalog, and the other counted the restarted server too. So the very server that called for a withdrawal hid the one
  that was cut off.
- **Fix.** It counts the servers that it does not know as well (`serversToCover` in `core/store/provisional.go`). A server
  counts until it has been silent for 2 s, so one late renewal changes nothing. If it grants to no server that runs,
  none can need it, and it withdraws as before.
- **Cost.** In this case the member now stays behind, as the README says it does. A server's death can put a withdrawal
  off by 2 s. A member that stayed behind [suspected no later server](full-member-suspected-no-later-server.md).
  A withdrawal [gains nothing](provisional-grants-never-count.md) for a server that is already cut off.
- **Test.** `TestMemberWithAFullDiskStaysProvenWhileOneServerCannotSpareIt` and
  `TestMemberWithAFullDiskThatKnowsNoServerCatchesUpThoughOneIsCutOffFromAnother`, in `internal/lab/sim`.
