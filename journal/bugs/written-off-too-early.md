# A disk was written off by a record that was never committed

Date: 2027-01-09. Found by an independent test of the [vote from memory](../decisions/diskless-voter.md) (YD1).

- **How it showed.** A disk hung, and a zone was lost 3.3 s later. The member was restarted on its mended disk, and all
  service stopped.
- **Cause.** The leader proposed the member's record, though too few disks were left to commit it. A restart must heed an
  entry that may have been committed, so it wrote the disk off.
- **Fix.** The leader proposes a record only if a majority can save it. Its view may be half a second old, so the record
  names all of those as savers, of which any two stand in for the disk. A second entry drops them.
- **Cost.** One more entry for each failed disk.
- **Test.** `TestMendedMemberRestartsThoughAZoneWasLostBeforeItsRecord`, and `spec/check diskless savers_dropped`.
- **Still open, as part of D241.** Two disks of six hang, a zone is lost, and both members are restarted. An entry may be
  on only the lost disks and one other, so the restart must wait. To withdraw the record when a second disk fails would
  end that wait. But the loss of any one more member would then stop every failover, which takes fewer faults.
