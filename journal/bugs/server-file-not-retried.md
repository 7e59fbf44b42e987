# A server never tried a failed save of its file again

Date: 2027-01-09. Found by a review (V6).

- **How it showed.** A server's directory was mended while the store was down, and its file stayed missing. After a
  restart, that server was no witness against old disks.
- **Cause.** A save counted as done once it was tried. The next needed a new mark, and a store that is down sends none.
- **Fix.** At each tick with no new mark, the server reads its file back, and saves it if that fails or differs.
- **Cost.** Up to ten reads of a small file a second.
- **Test.** `TestMemoryIsSavedAgainAfterAFailureAndAfterItsFileIsDeleted`.
