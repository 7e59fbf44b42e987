# A member could overstate the room on its volume

Date: 2027-01-10. Found by the review of release 0.4.0, by reading (RV8).

- **How it showed.** It was not seen on a real volume. On ext4 and XFS the two sizes below are equal.
- **Cause.** `VolumeOf` multiplied the free blocks by `Bsize`, the best size for a transfer. They are counted in `Frsize`.
- **Fix.** It uses `Frsize`. That costs nothing.
- **Test.** `TestFreeRoomIsCountedInBlocksAndNotInTransfers`, which fails without the fix.
