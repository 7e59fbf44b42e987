# Old copies of directories were trusted if no server had its file

Date: 2027-01-09. Found by the outside check's `old-membership-forgotten`. A review of the known issues proposed the fix.

- **How it showed.** Members started from old copies, beside a server that had lost its file, and gave duplicates.
- **Cause.** A restart from several old disks rests on witnesses, and took their absence for consent.
- **Fix.** A file in the directory records its own inode and time of birth, which a copy changes. A restart that needs
  two copies waits for a server's signed mark, or for an operator. The record is renewed only once the member serves.
- **Not taken.** To count a copy as empty would make a restore of every move of a stopped store. The device's number and
  the time of the last change were left out of the record: a pod's volume changes both when it is mounted again.
- **Cost.** A store that is copied while every server loses its file needs an operator. So it does after a blackout
  that loses those files, on a file system whose inode numbers do not last. A member of 0.2.0 ignores the rule.
- **What no design can fix.** A snapshot of a volume has every byte of the original, its inodes and serial number too.
  Its member sees just what it would after a blackout, and must then serve. A server's file that went back with the
  copies looks like one that was moved with them.
- **Attacked.** An empty member copied an old copy's log, and then counted as an original (XS3). It now waits too:
  `TestEmptyMemberMakesNoOriginalOfAnOldCopy`. Two more gaps have entries of their own:
  [a copy over its original](copy-over-its-original.md), and [a stale mark](stale-server-vouched-for-copies.md).
- **Test.** `TestOldCopiesUndoNoAdvanceThoughNoServerRemembersIt`, the three tests of plain use beside it, and
  `spec/copies.pml`.
