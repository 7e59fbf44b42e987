# A member whose log could not be read exited at every start

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** The member said "cannot open data directory" and "input/output error", and exited. A bad sector
  gives that error (EIO), and so does a flipped bit under ZFS or Btrfs.
- **Cause.** Only a log that was read and then failed its checksums counted as damaged.
- **Fix.** A log that gives EIO is set aside too, and the member catches up from the others.
- **Cost.** An EIO that would have passed now empties the member. The file is kept as `raft.log.damaged`, and can be
  renamed back while the member is stopped.
- **Test.** `TestStoreMemberReturnsThoughItsLogCannotBeRead`.
- **Attacked.** An independent check saw the test fail without the fix. The log is read only once, so an error that
  passes sets it aside too.
