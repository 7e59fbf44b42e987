# A restore that was said to be refused took effect

Date: 2027-01-09. Found by an independent test of the operator's tools (CB6).

- **How it showed.** The new store's disks stalled as the wait ended, and the old cluster regained power. The command
  reported a refusal and deleted its receipt. The restore then committed, and halted the old cluster.
- **Cause.** A status without groups was taken for proof that the restore had failed, though its entry was in the log.
- **Fix.** A restore that is called off in the last 2 s of its wait, or later, keeps its pending receipt. Its error is no
  `ErrRefused`, and says that it may still take effect.
- **Cost.** Such a receipt can ask a later restore for an advance that never happened.
- **Test.** `TestRestoreThatIsCalledOffTooLateIsNotSaidToBeRefused`.
