# `revoked.crt` counted only from the next start

Date: 2027-01-09. Found by a review of the known issues at e7d5cee1 (J11).

- **How it showed.** A key that was added to a running member's file was still served 10 s later.
- **Cause.** The certificates were reloaded, and this file was not.
- **Fix.** Every party looks for a change at its handshakes. A process also looks once a second, and a client whenever
  it asks for a second member's word. A client counts no word of a member that its file lists.
- **Cost.** A slip in the file now acts at once, and nothing undoes a revocation. So a running party skips an entry that
  its own certificate depends on, as when a whole chain is appended. A client in use makes one `stat` in about 2 s.
- **Not done.** `WithTLS` names no directory. Its `VerifyConnection` already sees every member's certificate.
- **Test.** `TestRunningMemberRefusesAKeyThatIsAddedToItsFile`, `TestRunningClientRefusesMembersThatAreAddedToItsFile`
  and `TestFileThatIsDamagedOrListsItsOwnHolderStopsNoRunningProcess`.
