# A restore advised a value that no restore takes

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** A restore prints the `--advanced-to` for a later restore of another backup. After advances of many
  centuries that value was above 2⁶³ − 1. The later restore then said that it was no timestamp, which invites a lower
  one. That could send a tenant back.
- **Cause.** The value is the sum of the backup's furthest advance and the one that is stated, and nothing compared it
  with the limit.
- **Fix.** The first restore says that a restore of another backup may be refused, and that its file must be kept.
  The later one says why it refuses, and what to restore instead. The limit stays, since it keeps timestamps from
  overflowing.
- **Cost.** None.
- **Test.** `TestRestoreAdvisesNoValueThatALaterRestoreWouldRefuse`.
- **Attacked.** An independent tester found values under the limit that were refused too, since a restore adds the
  advance of any restore that made the old cluster. The advice now allows for that, and the store's refusal warns against
  a lower value: `TestAdviceAllowsForWhatALaterRestoreAdds`.
