# A replacement that has timed out shrinks the store later

Date: 2027-01-09. Found by an independent test of real processes. It is **open**, as known issue DD5.

- **How it showed.** One member of four was dead, so the replacement of another added its newcomer and timed out. The
  operator removed the dead one, and saw four healthy members. Within 5 s there were three.
- **Cause.** The leader finishes a half-done replacement whatever the store's size has become. By reading, it does not
  check the least size of three either. Three tries to get below that failed.
- **The fix to try.** Call the replacement off when another removal makes the store even, and tell its operator so.
- **Cost.** None, since no fix is in this build.
- **Test.** `TestHalfDoneReplacementVacatesNoSeatOnceAnotherRemovalHasMadeTheStoreEven` is expected to fail.
