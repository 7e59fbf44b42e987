# Two restores at once lost the receipt of the one that took effect

Date: 2027-01-09. Found by an independent test of the operator's tools (BO2).

- **How it showed.** A second operator began a restore during the first one's wait. A later restore then neither covered
  the first one's advance nor halted its cluster, and a tenant went back an hour.
- **Cause.** All commands wrote one path, and a refused one put back whatever it had found there.
- **Fix.** Each command writes a file of its own. Once its restore has taken effect, it links that to the name which
  release 0.2.0 reads. The receipt holds the offsets that are read back from the store, so it is right even if another
  operator's restore won.
- **Attacked.** Two restores into different clusters could both succeed, since each read the receipts only once (XR1). A
  restore now reads them throughout its wait: `TestRestoreIsCalledOffIfAnotherBeginsElsewhere`.
- **Cost.** Every restore now reads a backup of the new cluster. Before, only one with advanced tenants did.
- **Test.** `TestRestoresAtOnceLeaveTheReceiptOfTheOneThatTookEffect`.
- **Two slips, mended before the release.** The checks during the wait could outlast it, and read a plan that was being
  changed. And a receipt that the restore had dropped, as called off, passed for that of a new one. Neither came with a
  test of its own.
