# A restore did not say that it had left no receipt

Date: 2027-01-09. Found by an independent test of the operator's tools (CB5).

- **How it showed.** A file in a read-only directory was restored twice, with no warning, and both clusters served.
- **Cause.** The failure was reported only for a restore that advanced a tenant. But a receipt also names the members.
- **Fix.** It is always reported. The restore still goes ahead, since a backup on a read-only volume must be restorable.
  So a second one still rests on the operator's word that the first has stopped (R9).
- **Cost.** None is known.
- **Test.** `TestRestoreSaysThatItHasLeftNoReceipt`.
