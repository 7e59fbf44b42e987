# A test's forked child hung under the address sanitizer

Date: 2027-01-09. Found by CI.

- **How it showed.** `TestAChildProcessThatHasItsParentsIDIsToldSoToo` timed out. On busy cores its driver hung in 56
  runs of 1,051 with the sanitizer, and in none of 1,500 without.
- **Cause.** The driver forks while a thread is starting. Most likely the child inherits a lock of the sanitizer's.
- **Fix.** The test uses a build without the sanitizer. The other test of forks keeps it, since its thread is idle by
  then.
- **Cost.** None.
- **Test.** The same.
