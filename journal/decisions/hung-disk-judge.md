# The simulator's judge decides when a hung disk is no excuse

Date: 2027-01-10

- **Problem.** The judge counted a member with a hung disk as up only once that member said that it votes from memory. A
  store that merely waited for the disk excused itself. With [diskless voters](diskless-voter.md), provisional members and
  grants to later servers all switched off, 400 of 400 seeds passed.
- **Choice.** The judge goes by the faults (`internal/lab/sim/hung_disk.go`). The member counts as up once a majority of
  the others have worked beside the store's only failed disk for 10 s, and for as long as it stays in one working majority.
  It is still held to its own word too, so no wait is excused that was not before. One ordinary seed in 21 hangs a disk,
  cuts off a minority and demands a failover. The other seeds keep their plots.
- **Deciding figure.** With diskless voters off, 12 of the first 400 seeds fail, of 19 with the plot. With them on, none
  of the 104 such seeds up to 2,000 fails.

## What it does not judge

With provisional members and later servers off, all 19 seeds pass. Those matter beside a second failed disk, or across a
restart, and only scenarios check them. `disksSuffice` still reads the member's word for the excuse of D241.

## The first try, and what it found

Ordinary seeds first took the whole plot of `--failed-disk`, in which random faults follow. With all three mechanisms off,
4 of 400 failed. But with them on, seeds 213 and 339 failed too. They also fail under `--failed-disk`, as the only two of
about 340 there. Both were on commit 48523529 with this judge, and in both the product really waits (D241):

- **213.** The record was withdrawn by the last entry before a blackout. No disk had saved that this entry was committed,
  so the restart heeded the record. A sync at each withdrawal would narrow that.
- **339.** The member's disk was replaced and refilled, and it restarted before the store had committed anything. Only its
  memory held that it was refilled, so its disk was written off again.

In both, the store had elected a leader in a later era than the record's. That leader holds every committed entry, and the
member skips no save of a later era. So **a restart could void the record.** That is from reading only. It is a new rule
of the protocol, and needs a model and a gate. The judge was given no excuse for either seed, and `--failed-disk` still plays
such runs. The ordinary plot ends before the random faults begin, and so does not meet them.
