# A restore by the guide sent tenants back, since its sums disagreed

Date: 2027-01-09. Found by an independent test of the operator's tools (OP1, OP2, OP3, OP4, OP6, OP9, OP9b, OP10, OP13,
FD3, V2).

- **How it showed.** Tenants went back by 31 s to two hours. It took the restore of a store that had gone back, or a
  second restore that a receipt passed or never saw, or a printed value, or a mistyped one. A second drill, and a repeat
  on members of 0.1.0, reported work that they had not done.
- **Cause.** The offsets were worked out in the store, in the receipt and in the advice, each time from the words of the
  flag and the backup's date. A store that goes back restarts before it halts, so that date can follow a lost advance.
- **Fix.** The command [works out each tenant's lead once](../decisions/restore-leads.md), compares that with all the
  evidence, records it before it begins, and reads it back. Advances count from before any outage of the last day.
- **Cost.** After such an outage, declared tenants start further ahead. Every restore leaves a receipt.
- **Test.** `TestNoLifeOfAClusterSendsATenantBack`, and `refusals_test.go` beside it.
- **Attacked.** An independent test found two faults in the fix. The receipt let 0.2.0's command repeat the same words,
  which give less there: `TestAReceiptHoldsTheLastReleaseToTheSameOffsets`. And the receipt of an interrupted restore
  demanded its mistyped value of the next: `TestARestoreThatWasInterruptedBeforeItTookEffectBindsNoOther`.
  The check against servers' files then showed that outages of under 10 s went uncounted:
  `TestAnAdvanceThatWasLostInAShortOutageIsCoveredThoughTheStoreRanOn`.
