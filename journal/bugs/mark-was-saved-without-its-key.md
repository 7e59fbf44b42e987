# A revocation was confirmed before the servers' files had its key

Date: 2027-01-10. Found by the test of the operator's tools (OT4).

- **How it showed.** One member was paused, a key was revoked, and the members' disks were lost as the command returned.
  The key worked in the new cluster, though every server had its file.
- **Cause.** The leader sends the mark, but the keys come with the view, from the paused member. The server saved the
  new mark beside the old keys, and the leader took that for the whole command. Beside another command, an advance could
  be put in use likewise before any file had its offset.
- **Fix.** Each mark comes with the position of the last change of keys, offsets or members. A server keeps and saves
  the mark at once, since it is a witness by that, but reports it only once its view has reached that position. To wait
  for any change of the view would have slowed streams of creations, whose deltas are paced.
- **Cost.** Such a command also waits for the view, which has usually come. It holds once members and servers run this
  build, at any cluster version.
- **Tests.** `TestRevocationIsConfirmedOnlyOnceMostFilesHaveItsKey`,
  `TestAdvanceIsConfirmedOnlyOnceMostFilesHaveItsOffset`, and the rule `whole_view` of `spec/saved.pml`.
