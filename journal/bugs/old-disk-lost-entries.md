# One old disk undid commands and sent timestamps back

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** One of three members was down. After a blackout, that member and an old disk of another restarted
  the store. Confirmed creates, deletes and revocations were undone, and one flipped bit in a last record did the same.
  With clocks set back a tenant went back 50 s. With the disk of a member that had been removed while down, a second
  store served.
- **Cause.** Two majorities of three or five may share only one disk, and a restart took any majority.
- **Fix.** Members are *enough* if they share two with every majority. A store may have four or six members, where a
  majority is enough. Any other waits for enough before it restarts, unless it has `--trust-clocks`. An empty disk
  counts, and so does a majority that has never stopped. Every store confirms a command only once enough members have
  saved it. Three or five form only with a flag.
- **Cost.** One more member. An odd store confirms nothing with a bare majority, and serves nobody after a blackout
  until enough members are back.
- **How often it waits.** Of 3,000 seeded runs, 1,834 had no flag. When the faults ended, a majority that held the whole
  log was too few in none of the 1,233 that kept their members, and in 102 of the 601 that changed them at random.
- **Test.** `TestOldDiskUndoesNoConfirmedCommand` and the rest of `old_disk_test.go`, for each kind of store;
  `odd_store_test.go`; `TestRestartStorm`. The judge no longer excuses a loss to one old disk.
- **Attacked.** An independent check ran 1,500 storms, and about 1,000 more without a flag that added wild clocks,
  flipped bits and a demand for service from the fewest members. None lost a command or sent a timestamp back. It found
  [one needless wait](needless-wait-of-an-odd-store.md) and the last case below. The judge had counted a wiped disk
  that was switched off as a second old one, and no longer does.
- **Seen to fail.** On real processes, `TestOperatorCanEndTheWaitOfAnOddStore` fails if an odd store restarts from a
  bare majority, and `TestOddStoreFormsOnlyOnceTheOperatorHasChosen` if one forms with no flag.

## What no design can fix

The members are A, B and C, and no process that remembers more is in reach.

- **A bare majority cannot both restart and keep order under any clocks.** In one run A and B restart and issue *v*.
  Then B's disk and the clocks go back, and B and C restart and issue *w*. A second run has the other order. Each pair
  sees the same in both runs, so it issues the same value, and one run goes back. A reserve that was saved beforehand
  does not help, since both pairs start from it. So the store waits, or it trusts its clocks. To trust them includes
  the monotonic clocks that time a wait, and to wait while they disagree.
- **An interrupted advance** is the same choice for one tenant, and no clock bounds an offset.
- **A removed member and one old disk** see what they would have seen had the removal never come. So do the copies of
  any majority of an earlier membership, of any size. To them it is a blackout, after which they must serve. `--strict`
  only raises the number of copies that it takes.
- **Two old disks of four** and a lagging third see a blackout that came before the lost command. To overrule a witness
  is to tell them so.
- **Half of the disks, beside an empty one,** may include an old one, so
  [they wait](empty-disk-completed-a-second-store.md).
