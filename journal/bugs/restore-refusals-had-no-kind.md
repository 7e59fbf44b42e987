# `admin.Restore`'s own refusals matched no documented error

Date: 2027-01-09. Found by an independent test of the operator's tools (OP14).

- **How it showed.** A program could tell a refusal such as "the old cluster is still running" only by its words.
- **Cause.** The checks that a restore makes before it asks the store returned plain errors.
- **Fix.** An error that would come again is an `admin.ErrRefused`, with the same words.
- **Cost.** None is known.
- **Test.** `TestNoLifeOfAClusterSendsATenantBack`, and each refusal in `refusals_test.go` beside it, demand that kind.
