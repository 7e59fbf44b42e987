# A large entry stopped reads while disks were full

Date: 2027-01-06. Found by an independent tester, who suspected it from the code.

- **How it showed.** In the simulator, two disks of four hung, and a command named 125,000 tenants. No member then
  confirmed its revoked keys, on which clients under TLS depend, or gave a backup. The catalog would have refused the
  command, but only once it was committed.
- **Cause.** [A read](reads-behind-uncommitted-entries.md) did not decode an entry of over 1 MB, to spare it a
  restore's whole backup. It took such an entry to concern it, and waited.
- **Fix.** That limit holds only while the catalog has no groups. No other entry holds a backup, and no tenant waits
  then.
- **Why it is safe.** A large entry is now judged by what it holds, as a small one always was.
- **Cost.** A member decodes a large entry once more for each kind of read that meets it.
- **Test.** `TestRevokedKeysAreConfirmedThoughALargeEntryIsStuck`.
