# An old copy passed for the original if it was put back over it

Date: 2027-01-09. Found by an independent test of the store (XS1).

- **How it showed.** After a blackout, `rsync -a --delete` put old copies back over the members' directories. The servers
  had no files. The store served at once, and a tenant went back an hour.
- **Cause.** The file `origin` recorded only its own identity. It never changed, so `rsync` left it alone.
- **Fix.** It records the identities of the log and of its spare, and is renewed and synced before any other file takes
  the log's name. `cp -a` has the same gap, since it overwrites every regular file in place. But it makes a symbolic
  link anew, so the directory has one, whose identity is recorded too.
- **Cost.** One sync when a member first serves, and one whenever its spare is a new file.
- **What is left.** A copy that makes no new file, as by `rsync --inplace`, changes only the files' times of last change.
  So does a pod's volume at each mount, after which a healthy store must serve.
- **Tests.** `TestCopyThatIsPutBackOverItsOriginalIsSeen`, and against false alarms
  `TestLogThatItsOwnMemberReplacesIsNoCopy`.
