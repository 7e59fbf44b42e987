# A restore held a receipt that named a running cluster, and said nothing

Date: 2027-01-09. It was listed as a limit (XR3), in part wrongly: [the argument](restore-missed-a-released-cluster.md) showed that
the restore cannot know, and not that it cannot ask.

- **How it showed.** 0.2.0 had restored a cluster at new addresses, which its receipt does not record. A second restore
  beside that receipt went ahead, and both clusters served.
- **Fix.** The restore is refused until `--gone` names that cluster's ID. The same holds for a receipt with addresses, if
  any of them is silent, since its cluster may only be cut off. A cluster that the backup's own, or another receipt's,
  descends from needs no word: it had one when it was replaced.
- **Not kept: to ask for the ID of every receipt.** The guide says that one file can be restored again with the same
  command, and scripts do so at the same addresses. Where each recorded address refuses connections, or answers as
  another cluster, the look knows as much as it does of the backup's own cluster.
- **Cost.** One more flag, which the refusal prints, for a second restore after machines were switched off.
- **What is left.** A false word, a lost receipt, or a cluster that has since replaced all its members: R9. And XR3 stays
  in part. Its old test was expected to pass now, and did not: 0.2.0 writes a receipt only if the restore amounts to an
  advance, so that test never had one. Nothing in reach knows of such a cluster.
- **Tests.** `TestRestoreNeedsTheIDOfAnEarlierOneThatMayRunUnseen` and `TestRestoreFindsAClusterThatOnlyAReleasedReceiptNames`.
  No model has this rule, which only asks the operator.
