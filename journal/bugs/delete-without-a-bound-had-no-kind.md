# `admin.DeleteTenants` took effect, and returned an error of no documented kind

Date: 2027-01-09. Found by an independent check of the promises (DD3).

- **How it showed.** Another caller created the tenant again at once, so the delete had no bound. A program could tell
  that from a failure only by the error's words.
- **Cause.** The error was not exported.
- **Fix.** It is `admin.ErrNoBound`.
- **Cost.** None.
- **Test.** `TestDeleteThatGetsNoBoundSaysSoByItsKind`.
