# One hasty caller ended a tenant's proofs of its path for good

Date: 2027-01-09. Found by an independent reading of the fix for YC3 (ZR4).

- **How it showed.** In a test of the client's core. A limited tenant would again have paid for lost replies.
- **Cause.** The shortest wait of any caller was kept for ever, and overrode later calls' deadlines.
- **Fix.** It counts for 10 s, and only for calls that have no deadline.
- **Cost.** None.
- **Test.** `TestLargeCallProvesItsPathThoughAnotherCallerWasHasty`.
