# A long list of revoked keys silenced every server's file

Date: 2027-01-10. Found by the review of the design (RV1).

- **How it showed.** Under TLS, with 1,700 revoked keys, `tso restore --advanced-to none` succeeded beside servers whose
  files knew of an advance. The tenant went back an hour. So it did in a second `tso init`.
- **Cause.** A member dropped any field of a server's message over 32 KiB, and a file's keys went in the same field as
  its advances. The deeper cause was that the store took no word for "nothing to object".
- **Fix.** The limits follow from what the fields carry. A store with no groups asks each server for its files, and
  holds both commands until all are read whole or overruled. [The decision](../decisions/unread-evidence.md) lists the
  other ways in which a word went missing.
- **Attacked.** A second test of the operator's tools (VO1) stopped the server with the file, and then restarted the new
  store's members. They had read the file only into memory, and waited only for live servers, so the tenant went back.
  They now wait for every server in the catalog. To put each file into the log would have needed a new rule of the
  catalog, and so would not hold at version 5.
- **Cost.** A server that cannot be read must be mended or overruled. One of release 0.4.0 delays an init by a second or
  two.
- **Tests.** `TestLargestValueOfEveryFieldIsRead`, `TestLongestListOfRevokedKeysSilencesNoServersFile`,
  `TestInitWaitsForAServerWhoseFilesDoNotArrive`, `TestFilesCountAfterTheirServerHasStopped`,
  `TestADamagedFileHoldsUpAnInitAndARestoreUntilItIsOverruled`, the tests with release 0.4.0 in
  `test/upgrades/unread_files_test.go`, and `spec/unread.pml`.
