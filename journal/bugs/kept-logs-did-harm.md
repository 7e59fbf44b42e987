# Keeping and mending logs took a member's room, and displaced a true log

Date: 2027-01-09. Found by an independent test of [the fix for lost logs](saves-into-deleted-files.md) (AS1, AS2, AS4).

- **How it showed.** On a full volume, a member stopped saving after one byte of its log went bad, or after it missed a
  restart below cluster version 4. Members that started before their volumes were mounted formed an empty cluster, and
  then wrote its log in place of the true one.
- **Cause.** Whatever had the log's name was treated alike: it was moved aside, and kept for good with all its room.
- **Fix.** The log of another cluster that has groups stays, and the member fails its saves. A log is kept for good if
  it is known to have more, or if it is sound, found in the log's place, and later or of another era. Any other yields
  its room once the volume has no more.
- **Cost.** On a full volume below version 4, a log of which nothing can be told is given up, as in release 0.2.0. One
  that is kept for good still stops its member's saves there, until an operator makes room.
- **Test.** `TestOnlyALogThatIsKeptForGoodHoldsItsRoomOnAFullVolume` and
  `TestVolumesThatAppearAfterTheirMembersStartedKeepTheirLogs`.
