# `tso cert` commands that ran at once spoiled each other's files

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** Of several `tso cert revoke` commands that a script ran side by side, some failed after the cluster
  had revoked their keys, since `revoked.crt.new` had vanished. A holder's `revoked.crt` could also end without one of
  the keys. First runs of `tso cert` side by side could each make an authority, and only one was kept.
- **Cause.** Only the appends to `issued.crt` and `revoked.crt` were safe from each other. Every other file was replaced
  through one temporary name, with what the command had read earlier.
- **Fix.** A command locks the directory while it changes it. A revocation takes the lock only once the store has
  confirmed all its keys, so a stuck command cannot delay the cluster's refusal of a key.
- **Cost.** Such commands write one at a time. Of 100 revocations at once, with 1,000 holders on four cores, over 30
  ran out of time before they were recorded, and said so. On a network file system the lock may hold only within one machine.
- **Test.** `TestRevocationsThatRunAtOnceAllReachEveryHoldersList`,
  `TestFirstCertificatesThatAreMadeAtOnceShareOneAuthority`.
- **Attacked.** An independent tester found that the first version waited for the lock after each key. So behind a stuck
  command, a name's older keys were not revoked at all: `TestStuckCertCommandKeepsNoKeyOfANameFromBeingRevoked`.
  A reader, which takes no lock, could also see half an append, and now reads again:
  `TestRegisterIsReadThoughAnotherCommandIsHalfwayThroughAnAppend`.
  A command that is killed between two keys now records neither, and must be repeated.
