# Four or six members are what we ship

Date: 2027-01-05

- **Problem.** With three or five members, no design both restarts from any majority and is safe from one old disk.
  Everything that we shipped had three.
- **Choice.** `tso dev`, the benchmarks, chaos, the systemd files and the tests start four members. Whatever spans three
  zones starts six: the Kubernetes manifests, and the experiments that had five. `tso status` lists an odd store as a
  problem, and `TsoStoreOdd` fires after 30 minutes. A member is replaced at its own address, since only that keeps the
  store even.
- **Superseded in part.** An odd store now has [a vacant seat](vacant-seat.md), and no command is unconfirmed.
- **Cost.** One more process, and a third or a fifth more renewals. Three zones need six machines where three did.
- **Commands.** One that has taken effect on too few disks would only have timed out. The leader now repeats it until
  half a second before the caller's deadline, and then says so, with the detail `Unconfirmed`. The leader repeats, and
  not the client, because a restore would have to send its file each time.
- **Tests that moved.** Each keeps its limits and its fault. "No majority" leaves exactly half of an even store, and "a
  bare majority" is three of four. In chaos a minority, and the most bad disks, is one of four and two of six. A dead
  member, or one of six, is removed before its successor is added. `withStores` runs a test on other sizes and under
  each flag.
- **New tests.** `test/disks/store_rule_test.go`, on real processes: one old disk, one flipped bit, a long advance, a
  rebalance, and what the command line says.
