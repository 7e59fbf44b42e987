# Late grants of a member's earlier start kept a primary from ever serving

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** `tso-lab sim --seed 179917978309545` at c967ba44 gave no service. A primary kept its lease and said
  that it was ready, but answered nobody and confirmed no seal.
- **Cause.** A member had restarted twice, and the primary had lost another. No round could become
  [exclusive](restored-server.md), so the primary had to register anew, which it does a second after it hears of a
  member's start. But the network kept repeating grants of the earlier start. Each looked like one more restart, and
  began that second again.
- **Fix.** A grant that names another start counts for nothing toward exclusive rounds if its round began before the
  present start was heard of (`noteLink` in `core/server/clones.go`). An earlier start can have granted only such
  rounds, and a later one will grant others too.
- **Cost.** None. To ignore a grant is as safe as to lose it.
- **Test.** `TestLateGrantsOfAMembersEarlierStartKeepNoPrimaryWaiting`.
