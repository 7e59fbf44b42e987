# An advance belongs to its tenant

Date: 2027-01-04

- **Problem.** An operator can advance a tenant's timestamps. That lifted its whole group, and a restart could then drag
  every other tenant along.
- **Choice.** Each tenant has an *offset*, which is added to its group's value. It is used only once every store member
  has saved it.
- **Deciding figure.** None; reasoned. In the review that showed the problem, one advance took every tenant past 2^63.
- **Superseded in part.** An offset now waits for [enough members](../bugs/old-disk-lost-entries.md), and `--force`
  [skips none](../bugs/forced-advance-lost.md).

---

An advance lifted a whole group, and the one horizon. A review advanced a throwaway tenant as far as allowed, and
restarted the store with a member down: every tenant passed 2^63, and no backup could be restored. The same design needed a
tombstone for every deleted tenant (unbounded: past 4,194,304 no member could start), and made every tenant wait if a restart met an advance.

**Options** (reasoned).

1. A horizon for each group. A merge or a move still drags the tenant's new neighbours.
2. Refuse to merge or move across a large lead, and give an advanced tenant a group of its own. A restart that has lost entries
   does not know which group a tenant was in.
3. An offset for each tenant, added to its group's value. Groups stay near real time, so one watermark covers all deleted tenants.

We chose 3. A request costs one more lookup, in a map that is usually empty.

## Two steps, and one tenant waits

A restart makes up for lost ceilings by the clock, but nothing bounds a lost offset. So an offset is announced, and used only once
every member has saved the announcement. [The argument](horizon.md#restarts-that-know-nothing-of-each-other) that a restart between the steps
must wait still holds; now only that tenant waits. An announcement is never called off, which removed the retraction and its rules. Its own leader [now may](../bugs/pending-advance.md).

We first planned to put the offset in use through a seal and a fence. Safety needs neither: the tenant's one issuer simply starts to add
more. Only the *confirmation* needs them. So the catalog keeps no waiting command. It answers "busy", the leader's shell repeats the command,
and the repeat finds the offset in use and needs only an ordinary transfer.

`--force` is required for a jump of over a day, and used to skip the wait too, so the largest advances were the least safe. It now
skips only members that are down or failing. A review then showed that a forced advance with every member up still went back, after a
blackout and two restarts: the force outlived the restart. A restart now cancels it, and only a new command can force again.

The same review found that `restore --advanced-to` did nothing for a tenant whose offset was larger already, though the guide also uses it to
cover clocks that ran ahead. It is now added to every offset.

## The horizon needs no steps

We expected to keep the shrink steps for restores and for clocks that are set back. But with advances gone, the horizon can be a
function of the clock alone, and disks cannot disagree about that. When it is too far ahead, it moves at half speed until the clock
catches up. That deleted the leap, the steps, their entries, and the "complete" restart. It costs two things:

- Every restart now takes groups 6 s ahead; one that had compared all logs used to take them about 4.5 s.
- While the horizon is ahead, a group can count 131 million values a second, and not 262.

**A wrong first version.** It added half of the wall clock's step at each entry, or half of the monotonic time while clocks were set back.
`spec/horizon.pml` found a duplicate: a slow clock's time was counted twice, once as it passed and once when the clock was corrected, so an old disk
of a restored cluster restarted too low. The horizon now remembers where the restore put it. The model also showed that a backup must
carry the last entry's time, and not the highest time ever.

## How tests put a group ahead

Clocks that agree hide a dropped floor, and tests used an advance to get a group away from the clock. The simulator now biases each server's idea
of the time, by an hour either way, so one issues just below its ceilings and the next just above its floors. It catches "a carry drops the
floor" at seed 16, and "a successor starts from the old floor" at seed 6. Real processes get a group to its ceiling by an advance that needs
no offset. That lasts for only two or three seconds: an independent check found that the tests of merges under faults now caught a dropped floor in 8
of 19 cases, and not in all. Those tests, and the failover tests, therefore start from a backup that is an hour ahead, and catch it in all 19 again.
A second check did the same for `tso-lab bench transfers`, the tests of TiKV's client, and the tests of full and swapped disks. Chaos has only the short lead.

Six planted bugs cover offsets. The rarest, a restart that uses an announced offset, took 2,906 seeds.
