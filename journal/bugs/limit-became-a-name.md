# A mistyped limit made a client for every tenant

Date: 2027-01-10. Found by the second test of the operator's tools (TO3).

- **How it showed.** `tso cert --client billing:7,100-199` exited 0, and the certificate took any tenant's timestamps.
- **Cause.** Only `=` began a limit, and a name could hold almost anything. A holder that was given twice kept its last limit.
- **Fix.** A new client's name may not end in numbers after a separator, unless it has a limit. No new name may hold a comma, a semicolon or a
  line break. A holder may not be given two limits. Names that were issued before can still be renewed.
- **Cost.** A new client cannot be called `db 7`; `db-7` works.
- **Test.** `TestAMistypedLimitMakesNoClientForEveryTenant`.
